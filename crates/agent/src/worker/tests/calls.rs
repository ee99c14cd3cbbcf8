//! Each request as one call on the worker, with none of the interface's slices and queues.

use lantern_notification::{Found, MemberCode, Reply};

use super::*;
use crate::duties::{
    backups, codes, editing, erasing, imports, intake, invitations, logins, preview, release,
    review, status, upkeep, vetting,
};
use crate::outbox::Stored;
use crate::profile::{BackupMark, Credential};
use crate::roster::{Edit, import};
use crate::store::Recipient;
use crate::store::backup::Copying;
use crate::*;

/// In a body, `$it` is the worker, and the other two are its dispatch and its books.
macro_rules! calls {
    ($it:ident, $dispatch:ident, $books:ident; $($name:ident($($arg:ident: $kind:ty),*) -> $answer:ty = $body:expr;)*) => {
        #[allow(unused_variables)]
        impl Worker {$(
            pub fn $name(&mut self, $($arg: $kind),*) -> Result<$answer, Error> {
                let $it = self;
                let ($dispatch, $books) = (&mut $it.dispatch, &mut $it.books);
                $body
            }
        )*}
    };
}

calls! { it, d, b;
    alert(id: AlertId) -> AlertStatus = alerts::status(d, b, id);
    alerts(query: &AlertsQuery) -> AlertsPage = alerts::page(d, b, query);
    cancel(id: AlertId) -> AlertStatus = alerts::cancel(d, b, id);
    renew(id: AlertId) -> AlertStatus = alerts::renew(d, b, id, false);
    renew_as(id: AlertId, is_owner: bool) -> AlertStatus = alerts::renew(d, b, id, is_owner);
    preview(draft: impl Into<Submission>, shown: Shown, traffic: &Traffic) -> Preview =
        preview::preview(d, b, draft, shown, traffic);
    begin_release(id: AlertId, named: &[String], plan: Option<&str>) -> release::Release =
        release::begin_release(b, id, named, plan);
    release(rest: release::Release) -> Option<release::Release> = release::release(d, b, rest);
    erase(ids: &[AlertId]) -> u64 = erasing::erase(d, b, &mut it.follower, ids);
    erase_before(ms: u64, from: u32) -> (u64, Option<u32>) = erasing::erase_before(d, b, &mut it.follower, ms, from);

    person(id: &str) -> Listed = b.roster.person(&b.store, id);
    people(query: &PeopleQuery) -> PeoplePage = b.roster.page(&b.store, query);
    values(field: &str) -> Option<Vec<Tally>> = b.roster.commonest(&b.store, field);
    upsert(people: Vec<impl Into<Upsert>>) -> Upserted = imports::upsert(d, b, &it.follower, people);
    remove(ids: Vec<String>) -> () = editing::edit(d, b, |it| it.each(&ids, Edit::remove));
    opt_out(ids: Vec<String>, is_out: bool) -> () =
        editing::edit(d, b, |it| it.each(&ids, |it, number| it.opt_out(number, is_out)));
    cut_off(ids: Vec<String>, others: Option<Others>) -> Vec<Named> =
        editing::edit(d, b, |it| it.cut_off(&ids, others));

    begin_import() -> bool = it.imports.begin(b);
    stage_import(slice: Vec<Change>, added: u64) -> u64 = import::stage(&b.roster, &b.store, slice, added);
    answer_import(answers: &[Answer]) -> () = it.imports.answer(b, &it.follower, answers);
    vet_import() -> bool = it.imports.vet(b);
    commit_import() -> oneshot::Receiver<Result<Upserted, Error>> = it.imports.commit(d, b, &mut it.follower);
    apply_import() -> () = it.imports.apply(d, b);
    regrouping(answers: &[Answer]) -> Regrouping = vetting::regrouping(b, &it.follower, answers);
    check_regrouping(regrouping: Regrouping) -> () = imports::check_regrouping(b, regrouping);

    enrol(all: Vec<Enrolment>) -> () = invitations::enrol(d, b, all);
    invite(ids: Vec<String>, renew: bool) -> Vec<Invited> = invitations::invite(d, b, ids, renew);
    hand_out(ids: Vec<String>, renew: bool) -> Vec<Invited> = it.prints.hand_out(d, b, ids, renew);
    print(ids: Vec<String>, renew: bool) -> Print = it.prints.print(d, b, ids, renew);
    take_back(print: u32) -> TakenBack = it.prints.take_back(d, b, print);
    withdraw_invitations(ids: Vec<String>) -> () = editing::edit(d, b, |it| it.each(&ids, Edit::withdraw));
    take_codes(found: Vec<Found>) -> Vec<Answered> = codes::take_codes(d, b, found);
    take_posted(posted: &[MemberCode]) -> () = codes::take_posted(d, b, posted);
    hold_rivals(replies: &[Reply]) -> () = codes::hold_rivals(d, b, replies);
    dismiss_replies(replies: &[Reply]) -> () = codes::dismiss(d, b, replies);
    questions(limit: usize) -> Vec<Question> = b.roster.questions(&b.store, limit);
    movements() -> Vec<Movement> = b.roster.movements(&b.store);

    change_logins(change: impl FnOnce(&mut Vec<Credential>) -> Result<(), Error>, removed: impl FnOnce()) -> () =
        logins::change_logins(d, b, change, removed);
    name_deputy(name: &str, owner: Recipient) -> () = logins::name_deputy(d, b, name, owner);
    change_passphrase(old: &Credential, verifier: Vec<u8>, slot: Option<([u8; 16], Recipient)>) -> () =
        logins::change_passphrase(d, b, old, verifier, slot);
    deputys_salt(name: &str) -> Option<[u8; 16]> = Ok(b.store.keyholders()?.salt_for(name));
    deputies() -> Deputies = logins::deputies(b);
    request_device_key() -> KeyRequest = logins::request_device_key(d, b);

    review() -> Option<Review> = review::review(d, b);
    ask_for_review(backup_ms: Option<u64>) -> () = review::ask_for_review(d, b, &mut it.backups, backup_ms);
    confirm(decisions: Decisions) -> () = it.hearing.confirm(d, b, decisions);
    set_preferences(new: Preferences) -> () = upkeep::set_preferences(b, &mut it.backups, &mut it.erasing, new);
    erase_damaged() -> () = upkeep::erase_damaged(d, b, &mut it.backups);
    compact() -> () = upkeep::compact(d, b);
    back_up() -> () = it.backups.step(b);
    begin_copy() -> Copying = Ok(backups::begin_copy(b));
    copy_slice(copying: &mut Copying) -> Option<backups::Copied> = backups::copy_slice(b, copying);
    note_backup(mark: BackupMark) -> () = backups::note_backup(b, mark);

    start(number: u32, alert: &Stored, now: clock::Certified) -> () = deadlines::start(d, b, number, alert, now);
    sign(priority: Priority, threads: usize) -> () = d.sign(b, priority, threads);
    meet_deadlines() -> () = deadlines::meet_deadlines(d, b);
    plan_cohorts() -> () = d.keys.plan(b);
    settle() -> () = d.settle(b);
    settle_doubts() -> () = d.settle_doubts(b);
    requeue() -> () = d.requeue(b);
    close() -> () = d.close(b);
}

impl Worker {
    pub fn accept(&mut self, drafts: Vec<impl Into<Submission>>) -> Vec<Result<Accepted, Error>> {
        intake::accept(&mut self.dispatch, &mut self.books, drafts)
    }

    pub fn status(&self, traffic: Traffic) -> Result<Status, Error> {
        status::status(&self.dispatch, &self.books, &self.backups, traffic)
    }

    pub fn wants_signers(&self) -> bool {
        self.dispatch.wants_signers(&self.books)
    }

    pub fn note_shard_time(&mut self, shard: Shard, ms: u64) {
        self.shard_times.note_shard_time(&mut self.books, shard, ms);
    }
}
