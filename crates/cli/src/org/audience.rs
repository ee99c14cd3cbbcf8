//! The options that say whom an alert is for, and who gets which text.

use anyhow::{Result, bail, ensure};
use lantern_agent::{Audience, Filter, Mix, Texts, Variant, group_key, value_key};

#[derive(clap::Args)]
#[command(next_help_heading = "Who gets it")]
pub struct Whom {
    /// A person's id. Repeat it for several.
    #[arg(long, value_name = "ID")]
    to: Vec<String>,
    /// Those in a group who have enrolled. Repeat it for several. Each person gets the alert once.
    #[arg(long)]
    group: Vec<String>,
    /// Everyone who has enrolled.
    #[arg(long, conflicts_with_all = ["to", "group"])]
    all: bool,
    /// Only those with this value, or with none if it is empty. Repeat it for other values or fields.
    #[arg(long, value_name = "FIELD=VALUE", value_parser = field_value)]
    only: Vec<(String, String)>,
    /// Leave a person out, whatever else takes her in.
    #[arg(long, value_name = "ID")]
    except: Vec<String>,
    /// Leave a group out.
    #[arg(long, value_name = "GROUP")]
    except_group: Vec<String>,
    /// Another text for those with this value, such as Language=Spanish. Everyone else gets the main text.
    #[arg(long, num_args = 2, allow_hyphen_values = true, value_names = ["FIELD=VALUE", "TEXT"])]
    text_for: Vec<String>,
}

fn field_value(text: &str) -> Result<(String, String)> {
    match text.split_once('=') {
        Some((field, value)) => Ok((field.into(), value.into())),
        None => bail!("expected FIELD=VALUE, such as Language=Spanish, and not {text:?}"),
    }
}

impl Whom {
    /// `None` if no option names one.
    pub fn audience(&self) -> Result<Option<Audience>> {
        let is_whole = self.only.len() + self.except.len() + self.except_group.len() == 0;
        Ok(Some(match (self.all, &self.group[..], &self.to[..]) {
            (false, [], []) => {
                ensure!(
                    is_whole,
                    "give the whole audience: --all, --group or --to, and then whom to leave out"
                );
                return Ok(None);
            }
            (true, ..) if is_whole => Audience::Everyone,
            (false, [group], []) if is_whole => Audience::Group(group.clone()),
            (false, [], people) if is_whole => Audience::People(people.to_vec()),
            _ => Audience::Mix(Box::new(Mix {
                everyone: self.all,
                groups: self.group.clone(),
                people: self.to.clone(),
                only: self.filters(),
                except_groups: self.except_group.clone(),
                except_people: self.except.clone(),
            })),
        }))
    }

    /// Any value of one field will do, and every field must.
    fn filters(&self) -> Vec<Filter> {
        let mut filters: Vec<Filter> = Vec::new();
        for (field, value) in self.only.iter().cloned() {
            match (filters.iter_mut()).find(|it| group_key(&it.field) == group_key(&field)) {
                Some(filter) => filter.values.push(value),
                None => filters.push(Filter {
                    field,
                    values: vec![value],
                }),
            }
        }
        filters
    }

    /// `earlier`, with each given value's text added or replaced. Values with one text share a variant.
    pub fn texts(&self, earlier: Option<Texts>) -> Result<Option<Texts>> {
        let (mut all, mut given) = (earlier, Vec::new());
        for [whom, text] in self.text_for.as_chunks().0 {
            let (field, value) = field_value(whom)?;
            let (key, text) = (value_key(&value), &super::text::read_value(text)?);
            ensure!(!given.contains(&key), "{value:?} has two texts");
            let texts = all.get_or_insert_with(|| Texts {
                field: field.clone(),
                variants: Vec::new(),
            });
            ensure!(
                group_key(&texts.field) == group_key(&field),
                "an alert's texts go by one field, and these go by {:?}",
                texts.field
            );
            texts.variants.retain_mut(|it| {
                it.values.retain(|other| value_key(other) != key);
                !it.values.is_empty()
            });
            match texts.variants.iter_mut().find(|it| it.text == *text) {
                Some(variant) => variant.values.push(value),
                None => texts.variants.push(Variant {
                    values: vec![value],
                    text: text.clone(),
                }),
            }
            given.push(key);
        }
        Ok(all)
    }
}
