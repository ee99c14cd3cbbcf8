//! Compares a list with the agent's roster, and writes what differs: all of it, or nothing.
//!
//! An id says whom a row is about only while the name stays. Otherwise the organizer says.

use lantern_agent::{
    Agent, Arrival, Change, Import, Listed, MAX_PEOPLE, Named, PeopleQuery, Person, Regrouping,
    Rehearsal, Renamed, Renewals, Roles, Stage, group_key, name_key,
};

use super::differences::{describe, describe_newcomer};
use super::identity::Twins;
use super::leavers::Leavers;
use super::list::{Entry, List};
use super::movers::Movers;
use super::others::own_value;
use super::previews::{Plan, Previews};
use super::report::{Cause, Counted, CutOff, Missing, Rename, Unforeseen, Update};
use super::{Error, Report, Role, id_column, quote};

/// People who are held unpacked at one time.
pub(super) const SLICE: usize = 4_000;

struct Comparison<'a> {
    agent: &'a Agent,
    list: &'a List,
    report: &'a mut Report,
    /// `None` in a preview, which has the next instead.
    import: Option<Import>,
    rehearsal: Option<Rehearsal>,
    /// Those of the present slice.
    changes: Vec<Change>,
    plan: Plan,
    /// The preview that this one is to be held against.
    earlier_plan: Option<&'a Plan>,
    regrouping: Regrouping,
    renewals: Renewals,
    /// What headings stand for until this import.
    earlier_roles: Roles,
    /// Those that will no longer give everyone's id or name.
    ended_headings: Vec<&'a String>,
    /// The questions about ids that have an answer, which are listed after the others.
    decided: Counted<Rename>,
    undecided: Option<Rename>,
    /// For each of the file's people, whether she has been found on the roster.
    is_known: Vec<bool>,
    twins: Twins,
    leavers: Leavers,
    movers: Movers<'a>,
    /// New people under old ids, who take room too.
    successors: u64,
}

/// Fills in `report`, and with `write` makes its changes. A preview fails wherever the import would.
pub async fn import(
    agent: &Agent,
    mut list: List,
    write: bool,
    report: &mut Report,
    previews: &mut Previews,
) -> Result<(), Error> {
    let import = match write {
        true => Some(agent.begin_import().await?),
        false => None,
    };
    let some = agent.people(PeopleQuery::default()).await?;
    let earlier = agent.roles().await?;
    if some.total > 0 {
        id_column::check(agent, &list, &earlier, report).await?;
    }
    list.keep_fields(agent, &earlier).await?;
    let people = report.people;
    list.end_other_ids(agent, some.total, people).await?;
    let (list, columns) = (&list, &list.layout.columns);
    let answers = list.options.answers.clone().unwrap_or_default().0;
    let mut regrouping = agent.regrouping(answers.clone()).await?;
    regrouping.set_roles(list.roles.clone());
    regrouping.set_headings(&list.layout.field_names);
    let ended = (0..columns.len()).filter(|it| list.ends(&earlier, *it));
    let decided = report.renamed.sequel();
    let mut it = Comparison {
        is_known: vec![false; report.people as usize],
        agent,
        list,
        report,
        import,
        rehearsal: match write {
            true => None,
            false => Some(agent.rehearse_import(answers.clone()).await?),
        },
        changes: Vec::new(),
        plan: Plan::default(),
        earlier_plan: (list.options.since.as_ref()).and_then(|it| previews.find(it)),
        regrouping,
        renewals: Renewals::new(
            (list.layout.with_role(Role::Field)).map(|it| list.layout.field_names[it].clone()),
            people,
            list.layout.is_export,
        ),
        ended_headings: ended.map(|it| &columns[it].heading).collect(),
        movers: Movers::new(list, &earlier),
        earlier_roles: earlier,
        decided,
        undecided: None,
        twins: Twins::default(),
        leavers: Leavers::of(agent, list).await?,
        successors: 0,
    };
    if list.roles != it.earlier_roles {
        it.changes.push(Change::Roles(list.roles.clone()));
        it.push().await?;
    }
    if some.total > 0 {
        let found = it.update_known().await?;
        if found < some.total {
            it.note_missing().await?;
        }
    }
    it.add_the_rest().await?;
    it.report.renamed.append(it.decided);
    it.report.plan = it.plan.finish();
    if let Some(rehearsal) = it.rehearsal {
        it.report.changes.differing = rehearsal.differing().await?;
    }
    let (import, undecided, successors) = (it.import, it.undecided, it.successors);
    let (plan, renewals) = (it.plan, it.renewals);
    let regrouped = agent.check_regrouping(it.regrouping).await;
    if let Err(lantern_agent::Error::Departures(all)) = &regrouped {
        report.departures.clone_from(all);
    }
    if !write {
        previews.keep(plan);
    }
    check_room(report.changes.added + successors, agent.room().await?)?;
    check_whole(list, report, undecided)?;
    regrouped?;
    if let Some(import) = import {
        import.renews(renewals).await?;
        report.changes.differing = import.commit_answering(answers).await?.differing;
    }
    Ok(())
}

impl Comparison<'_> {
    /// Someone who is not in the file and stays. Where a heading stops giving everyone's id or name,
    /// she keeps what it gave as a field.
    fn keep(&mut self, known: &Listed) -> Result<(), Error> {
        self.renewals.note(&self.regrouping, known, None);
        let (before, mut after) = (&known.person, known.person.clone());
        for &heading in &self.ended_headings {
            let key = group_key(heading);
            let shown = self.earlier_roles.shown(before, &key);
            let shown = shown.filter(|it| !it.is_empty() && own_value(before, &key).is_none());
            after.fields.extend(shown.map(|it| (heading.clone(), it)));
        }
        self.regrouping.follow(before, &mut after)?;
        if after != *before {
            after.check()?;
            let shown = || describe(before, &after, false);
            self.report.others.add(shown);
            self.note("changed", (&known.version, &after), shown);
            self.changes.push(Change::Put(after));
        }
        Ok(())
    }

    /// Every change comes here, so that the plan stands for all of them.
    fn note(&mut self, what: &str, change: impl std::hash::Hash, shown: impl FnOnce() -> Update) {
        if self.plan.add((what, change), self.earlier_plan) {
            self.report.unforeseen.add(|| Unforeseen {
                what: what.into(),
                change: shown(),
            });
        }
    }

    /// Returns how many of the file's ids are on the roster.
    async fn update_known(&mut self) -> Result<u64, Error> {
        let (mut entries, mut index, mut found) = (self.list.entries().peekable(), 0, 0);
        while entries.peek().is_some() {
            let slice: Vec<Entry> = entries.by_ref().take(SLICE).collect::<Result<_, _>>()?;
            let ids = slice.iter().map(|it| it.person.id.clone()).collect();
            for (known, mut entry) in self.agent.details(ids).await?.into_iter().zip(slice) {
                self.is_known[index] = known.is_some();
                found += u64::from(known.is_some());
                match known {
                    Some(known) => {
                        let after = self.updated(&known, &mut entry, index)?;
                        let is_new = self.ask_about(&known, &entry, &after) == Renamed::New;
                        // Someone who opted out may have moved to the flat that gives this id.
                        let hers = |it: &Named| name_key(&it.name) == name_key(&entry.person.name);
                        entry.opted_out |=
                            is_new && self.leavers.like(&entry.person).is_some_and(hers);
                        self.update(known, entry, (!is_new).then_some(after))?;
                    }
                    None => self.twins.note(&entry.person.id, index),
                }
                index += 1;
            }
            self.push().await?;
        }
        Ok(found)
    }

    /// What becomes of her, if the file's person at `index` is she.
    fn updated(
        &mut self,
        known: &Listed,
        entry: &mut Entry,
        index: usize,
    ) -> Result<Person, Error> {
        let (list, row) = (self.list, self.list.first_row(index));
        let names = &list.layout.field_names;
        let unread = Vec::from_iter(entry.unread.iter().map(|it| &names[*it]));
        let worn = list.drop_worn(&known.person, entry);
        (self.renewals).note(&self.regrouping, known, Some((&entry.person, &unread)));
        for column in worn {
            self.report.unread.add(|| list.describe_unread(row, column));
        }
        list.update(&known.person, entry)
    }

    /// Goes through those on the roster whose ids are not in the file.
    async fn note_missing(&mut self) -> Result<(), Error> {
        let mut next = Some(0);
        while let Some(from) = next {
            let query = PeopleQuery {
                from,
                limit: SLICE,
                ..PeopleQuery::default()
            };
            let (page, list) = (self.agent.people(query).await?, self.list);
            next = page.next;
            for known in (page.people.into_iter()).filter(|it| !list.has(&it.person.id)) {
                if !self.twins.hold(&known.person.id, &known.person.name) {
                    self.miss(known)?;
                }
            }
            self.push().await?;
        }
        for slice in self.twins.pairs(self.list)?.chunks(SLICE) {
            let ids = slice.iter().map(|it| it.0.clone()).collect();
            for (known, (_, index)) in self.agent.details(ids).await?.into_iter().zip(slice) {
                match (known, index) {
                    (Some(known), Some(index)) => self.respell(known, *index)?,
                    (Some(known), None) => self.miss(known)?,
                    (None, _) => {}
                }
            }
            self.push().await?;
        }
        Ok(())
    }

    /// The file's person at `index` has another form of her id.
    fn respell(&mut self, known: Listed, index: usize) -> Result<(), Error> {
        self.is_known[index] = true;
        let mut entry = self.list.entry(index)?;
        let after = self.updated(&known, &mut entry, index)?;
        match self.ask_about(&known, &entry, &after) {
            Renamed::Same => self.update(known, entry, Some(after)),
            Renamed::New => {
                let is_out = stays_out(&known, &entry.person);
                self.miss(known)?;
                self.add(entry, Change::Replace, is_out)
            }
        }
    }

    async fn add_the_rest(&mut self) -> Result<(), Error> {
        let (list, is_known) = (self.list, std::mem::take(&mut self.is_known));
        let new = (0..is_known.len()).filter(|index| !is_known[*index]);
        let mut entries = new.map(|index| list.entry(index)).peekable();
        while entries.peek().is_some() {
            let slice: Vec<Entry> = entries.by_ref().take(SLICE).collect::<Result<_, _>>()?;
            let own = |it: &Entry| list.own_part(it.person.clone());
            let arrivals = self.agent.arrivals(slice.iter().map(own).collect());
            for (mut arrival, mut entry) in arrivals.await?.into_iter().zip(slice) {
                let Person { id, name, .. } = &entry.person;
                let leaver = match (arrival, self.leavers.like(&entry.person)) {
                    (Arrival::OptedOut | Arrival::Undecided, _) => None,
                    (_, Some(her)) => Some((Some(her.id.clone()), her.name.clone())),
                    (Arrival::Namesake, None) => Some((None, name.clone())),
                    (Arrival::Willing, None) => None,
                };
                if let Some((old_id, old)) = leaver {
                    let names = [old, name.clone()];
                    arrival = Arrival::Willing;
                    entry.opted_out = entry.opted_out
                        || self.ask((old_id.as_ref(), true), id, names, true) == Renamed::Same;
                }
                match arrival {
                    Arrival::Undecided
                        if self.ask((None, true), id, [String::new(), name.clone()], true)
                            == Renamed::New =>
                    {
                        self.add(entry, Change::Replace, false)?
                    }
                    // She must not be taken for someone else whom this very file opts out.
                    Arrival::Willing if list.has_opt_out_like(id) && !entry.opted_out => {
                        self.add(entry, Change::Replace, false)?
                    }
                    _ => self.add(entry, Change::Put, arrival != Arrival::Willing)?,
                }
            }
            self.push().await?;
        }
        Ok(())
    }

    async fn push(&mut self) -> Result<(), Error> {
        let changes = std::mem::take(&mut self.changes);
        match (&mut self.import, &mut self.rehearsal) {
            (Some(import), _) if !changes.is_empty() => Ok(import.push(changes).await?),
            (_, Some(rehearsal)) => Ok(rehearsal.push(changes).await?),
            _ => Ok(()),
        }
    }

    fn add(&mut self, entry: Entry, how: fn(Person) -> Change, was_out: bool) -> Result<(), Error> {
        let opts_out = entry.opted_out;
        let nobody = Person::default();
        let mut person = self.list.newcomer(&nobody, entry)?;
        self.regrouping.follow(&nobody, &mut person)?;
        person.check()?;
        let is_out = was_out || opts_out;
        let shown = || describe_newcomer(&person, is_out);
        self.report.added.add(shown);
        self.note("added", (&person, is_out), shown);
        self.report.changes.added += 1;
        self.report.opted_out += u64::from(is_out);
        let opt_out = opts_out.then(|| person.id.clone());
        self.changes.push(how(person));
        self.changes.extend(opt_out.map(Change::OptOut));
        Ok(())
    }

    /// `same` is what becomes of her, unless the row is someone new.
    fn update(&mut self, known: Listed, entry: Entry, same: Option<Person>) -> Result<(), Error> {
        let (before, id, is_successor) = (&known.person, entry.person.id.clone(), same.is_none());
        let was_out = match is_successor {
            true => stays_out(&known, &entry.person),
            false => known.opted_out,
        };
        let opts_out = entry.opted_out && !was_out;
        self.report.opted_out += u64::from(was_out || opts_out);
        let mut after = match same {
            Some(after) => after,
            None => self.list.newcomer(before, entry)?,
        };
        let nobody = Person::default();
        let earlier = if is_successor { &nobody } else { before };
        self.regrouping.follow(earlier, &mut after)?;
        self.movers.check(earlier, &after)?;
        after.check()?;
        if after == *before && !opts_out && !is_successor {
            self.report.changes.unchanged += 1;
            return Ok(());
        }
        self.report.changes.updated += 1;
        let shown = || describe(before, &after, opts_out);
        self.report.updates.add(shown);
        let change = (&known.version, &after, opts_out, is_successor);
        self.note("changed", change, shown);
        match () {
            () if is_successor => self.cut_off(&known, Cause::NewPerson),
            () if opts_out => self.cut_off(&known, Cause::OptedOut),
            () => {}
        }
        self.successors += u64::from(is_successor);
        self.changes.push(match known.person.id {
            _ if is_successor => Change::Replace(after),
            from if from != id => Change::Move {
                from,
                person: after,
            },
            _ => Change::Put(after),
        });
        self.changes.extend(opts_out.then_some(Change::OptOut(id)));
        Ok(())
    }

    /// Exports often leave out those who have opted out, so their absence is no news.
    fn miss(&mut self, known: Listed) -> Result<(), Error> {
        if known.opted_out {
            return self.keep(&known);
        }
        if self.list.opts_out(&known.person) || self.opts_out_under_new_id(&known.person) {
            self.keep(&known)?;
            self.report.opted_out += 1;
            self.cut_off(&known, Cause::OptedOut);
            let shown = || describe(&known.person, &known.person, true);
            self.report.others.add(shown);
            self.note("changed", (&known.version, "opted out"), shown);
            self.changes.push(Change::OptOut(known.uid));
            return Ok(());
        }
        if self.list.options.remove_missing {
            if let Some(row) = self.list.note_with(&known.person.id) {
                return Err(Error::Ambiguous(format!(
                    "row {row} reads as a note, but {} is on the roster; give the row a name or \
                     delete it, before removing anyone",
                    quote(&known.person.id)
                )));
            }
            self.report.removed += 1;
            self.cut_off(&known, Cause::Removed);
            let shown = || describe(&known.person, &known.person, false);
            self.note("removed", &known.version, shown);
            self.changes.push(Change::Remove(known.uid));
        } else {
            self.keep(&known)?;
        }
        let (Person { id, name, .. }, enrolled) = (known.person, known.stage == Stage::Enrolled);
        self.report.missing.add(|| Missing { id, name, enrolled });
        Ok(())
    }

    /// Whether a new id that opts out, and has her address or phone number, is hers.
    fn opts_out_under_new_id(&mut self, person: &Person) -> bool {
        let is_new = |it: &&Named| self.list.find(&it.id).is_some_and(|it| !self.is_known[it]);
        let Some(Named { id, name }) = self.leavers.like(person).filter(is_new).cloned() else {
            return false;
        };
        let names = [person.name.clone(), name];
        self.ask((Some(&person.id), false), &id, names, true) == Renamed::Same
    }

    fn cut_off(&mut self, known: &Listed, cause: Cause) {
        if known.stage != Stage::NotInvited {
            let cut_off = CutOff {
                id: known.person.id.clone(),
                name: known.person.name.clone(),
                enrolled: known.stage == Stage::Enrolled,
                cause,
            };
            self.report.cut_off.push(cut_off);
        }
    }

    /// Whether a row is about `known`. It needs no answer if her id and her name stay, and one
    /// for all does not bear on it then.
    fn ask_about(&mut self, known: &Listed, entry: &Entry, after: &Person) -> Renamed {
        let (before, doubt) = (&known.person, self.list.doubt(known, entry, after));
        let (is_moved, is_named) = (before.id != after.id, !before.name.is_empty());
        if !is_moved && doubt.is_none() && !self.list.options.new_person.contains(&after.id) {
            return Renamed::Same;
        }
        // With another id and another name, nothing says that they are one person.
        let may_be_same =
            !(is_moved && is_named && name_key(&before.name) != name_key(&after.name));
        let names = doubt.unwrap_or_else(|| [before.name.clone(), after.name.clone()]);
        self.ask(
            (Some(&before.id), known.opted_out),
            &after.id,
            names,
            may_be_same,
        )
    }

    /// Notes the question. Until it has an answer nothing is written, and the preview goes on as
    /// for the same person. One answer for all makes her so only if she `may_be_same`.
    fn ask(
        &mut self,
        (old_id, opted_out): (Option<&String>, bool),
        id: &String,
        [old, new]: [String; 2],
        may_be_same: bool,
    ) -> Renamed {
        let options = &self.list.options;
        let answers = [&options.same_person, &options.new_person];
        let decision = match answers.map(|ids| ids.contains(id)) {
            [true, false] => Some(Renamed::Same),
            [false, true] => Some(Renamed::New),
            [true, true] => None,
            [false, false] => (options.renamed).filter(|it| may_be_same || *it == Renamed::New),
        };
        let rename = Rename {
            id: id.clone(),
            old_id: old_id.cloned(),
            old,
            new,
            opted_out,
            decision,
        };
        if decision.is_some() {
            self.decided.add(|| rename);
        } else {
            self.undecided.get_or_insert_with(|| rename.clone());
            self.report.renamed.add(|| rename);
        }
        decision.unwrap_or(Renamed::Same)
    }
}

/// An opt-out holds for its name, even if the organizer calls her someone new.
fn stays_out(known: &Listed, new: &Person) -> bool {
    known.opted_out && !new.name.is_empty() && name_key(&known.person.name) == name_key(&new.name)
}

fn check_room(added: u64, room: u64) -> Result<(), Error> {
    match added <= room {
        true => Ok(()),
        false => Err(Error::Unreadable(format!(
            "this adds {added} people, and there is room for {room}: a roster holds {MAX_PEOPLE}, \
             removed ones included"
        ))),
    }
}

/// What only the whole comparison can show.
fn check_whole(list: &List, report: &Report, undecided: Option<Rename>) -> Result<(), Error> {
    if let Some(row) = list.skipped_bad_row().filter(|_| report.removed > 0) {
        return Err(Error::Ambiguous(format!(
            "bad rows were skipped, from row {row}, so someone who seems to be missing may be in \
             the file; correct them before removing anyone"
        )));
    }
    if let Some(first) = undecided {
        let alone = match list.options.renamed {
            Some(_) => ", for this id by itself,",
            None => "",
        };
        return Err(Error::Ambiguous(format!(
            "{first}; decide{alone} whether this is the same person or a new person ({} in all \
             have another name)",
            report.renamed.count
        )));
    }
    match (list.options.confirm.as_ref()).is_none_or(|plan| *plan == report.plan) {
        true => Ok(()),
        false => Err(Error::Agent(lantern_agent::Error::Conflict(
            "nothing was imported, because the roster, the file or the options have changed since \
             that preview; look at a new one"
                .into(),
        ))),
    }
}
