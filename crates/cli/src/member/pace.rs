//! What each way of reading trusts and costs, and `lantern member agree`.

use lantern_phone::{Choice, Pace, PaceStatus};

use crate::terminal::time;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Way {
    /// At the light pace, read only your organizers' channels. No relay learns which, but two liars can withhold an alert.
    EncryptedReads,
    /// At the light pace, read only your organizers' channels. It trusts a majority of your bucket's relays.
    LightReads,
    /// At the light pace, read every channel. It trusts nobody, and takes far more data.
    WholeReads,
    /// At the whole pace, read the whole bucket. It trusts nobody, and takes more data than light reads.
    WholePace,
}

impl From<Way> for Choice {
    fn from(way: Way) -> Self {
        match way {
            Way::EncryptedReads => Self::EncryptedReads,
            Way::LightReads => Self::LightReads,
            Way::WholeReads => Self::WholeReads,
            Way::WholePace => Self::WholePace,
        }
    }
}

/// The way that one who is joining may name.
#[derive(clap::Args)]
#[group(multiple = false)]
pub struct Joining {
    /// At the light pace, save data. A majority of your bucket's relays could then learn whom you follow.
    #[arg(long)]
    light_reads: bool,
    /// At the light pace, read every channel. That trusts nobody, and takes far more data.
    #[arg(long)]
    whole_reads: bool,
}

impl Joining {
    pub fn choice(&self) -> Option<Choice> {
        let light = self.light_reads.then_some(Choice::LightReads);
        light.or(self.whole_reads.then_some(Choice::WholeReads))
    }
}

/// Tells one who is joining what that agrees to, and what else she can have. The whole pace has no choices.
pub fn tell(status: &PaceStatus) {
    let others = [status.next, status.earlier, status.question]
        .into_iter()
        .flatten();
    if others.count() > 0 || status.now.light.is_some() {
        all(status).iter().for_each(|it| eprintln!("{it}"));
    }
}

/// With any question that is still open.
pub fn all(status: &PaceStatus) -> Vec<String> {
    let mut lines = agreed(status);
    lines.extend(status.question.as_ref().map(question));
    lines.extend(status.notice.as_ref().map(notice));
    lines
}

/// What she has agreed to, now and for later.
pub fn agreed(status: &PaceStatus) -> Vec<String> {
    let later = (status.next.iter()).map(|it| {
        (
            format!("From {} this phone will read", time(it.from_ms)),
            it,
        )
    });
    let paces = [("This phone reads".into(), &status.now)]
        .into_iter()
        .chain(later)
        .chain((status.earlier.iter()).map(|it| {
            (
                "Of any pages from before the last change of pace, it reads".into(),
                it,
            )
        }));
    let describe = |(start, pace): (String, &Pace)| {
        let choice = pace.choice?;
        let others = (choices_at(pace).iter()).filter(|it| **it != choice);
        let others = others.filter_map(|it| Some(format!("\n{}", answer(pace, *it)?)));
        Some(format!("{start} {}", terms(pace, choice)?) + &String::from_iter(others))
    };
    paces.filter_map(describe).collect()
}

pub fn question(pace: &Pace) -> String {
    let from = time(pace.from_ms);
    let news = match pace.has_begun {
        true if pace.has_ended => "UNDECIDED: some earlier pages need your word on how to read them. Their alerts wait at the relays until you answer. Later ones come as usual.".into(),
        true if pace.from_ms == 0 => "UNDECIDED: this phone needs your word on how to read. Alerts wait at the relays until you answer.".into(),
        true => format!(
            "UNDECIDED: the way that this phone must read changed at {from}. Alerts since then wait at the relays until you answer."
        ),
        false => format!(
            "PLEASE ANSWER: the way that this phone must read changes at {from}. From then on, alerts wait at the relays until you do."
        ),
    };
    let news = match pace.behind_cache {
        true => {
            news + " A cache cannot serve light reads or encrypted ones. Run without `--cache`, or agree to whole reads."
        }
        false => news,
    };
    news + &answers(pace)
}

pub fn notice(pace: &Pace) -> String {
    let from = time(pace.from_ms);
    let news = match pace.has_begun {
        true if pace.has_ended => {
            "some earlier pages are at another pace. Of those, it reads".into()
        }
        true => format!("the way that this phone reads changed at {from}. It now reads"),
        false => format!("the way that this phone reads changes at {from}. From then on, it reads"),
    };
    let terms = pace.choice.and_then(|it| terms(pace, it));
    format!(
        "NOTE: {news} {} Your word covers that data, so no alert waits for you. To end this note, choose a way:{}",
        terms.unwrap_or_default(),
        answers(pace)
    )
}

fn choices_at(pace: &Pace) -> &'static [Choice] {
    match pace.light {
        Some(_) => &[
            Choice::EncryptedReads,
            Choice::LightReads,
            Choice::WholeReads,
        ],
        None => &[Choice::WholePace],
    }
}

fn answers(pace: &Pace) -> String {
    let lines = choices_at(pace).iter().filter_map(|it| answer(pace, *it));
    lines.map(|it| format!("\n{it}")).collect()
}

fn answer(pace: &Pace, choice: Choice) -> Option<String> {
    let way = match choice {
        Choice::EncryptedReads => "encrypted-reads",
        Choice::LightReads => "light-reads",
        Choice::WholeReads => "whole-reads",
        Choice::WholePace => "whole-pace",
    };
    Some(format!(
        "  `lantern member agree {way}` reads {}",
        terms(pace, choice)?
    ))
}

/// `None` if that pace does not offer it.
fn terms(pace: &Pace, choice: Choice) -> Option<String> {
    match choice {
        Choice::EncryptedReads => encrypted(pace),
        Choice::LightReads => light(pace),
        Choice::WholePace | Choice::WholeReads => Some(whole(pace)),
    }
}

fn encrypted(pace: &Pace) -> Option<String> {
    let (terms, data) = pace.encrypted.map(|it| (it, data(it.bytes_a_day)))?;
    let what = match terms.reads_whole {
        true => format!(
            "the whole bucket, on {data}, until the federation is so large that an encrypted question saves data"
        ),
        false => format!("only your organizers' channels, by an encrypted question, on {data}"),
    };
    Some(format!(
        "{what}. No relay learns which organizers you follow, nor do all together. \
         If both of the two relays that answer your question lie, they can withhold an alert."
    ))
}

fn light(pace: &Pace) -> Option<String> {
    let light = pace.light?;
    Some(format!(
        "only your organizers' channels, on {}. {} of the federation's {} relays hold your bucket. \
         If {} of those act together, they learn which organizers your address follows.",
        data(light.bytes_a_day),
        light.replicas,
        light.relays,
        light.colluders
    ))
}

fn whole(pace: &Pace) -> String {
    let data = data(pace.whole_bytes_a_day);
    format!("the whole bucket, on {data}. That trusts nobody.")
}

fn data(bytes_a_day: u64) -> String {
    match bytes_a_day as f64 / 1e6 {
        mb if mb < 1000.0 => format!("about {mb:.1} MB a day"),
        mb => format!("about {:.1} GB a day", mb / 1000.0),
    }
}
