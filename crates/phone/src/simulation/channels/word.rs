//! When a member is asked about the pace, and what the phone says until she answers.

use lantern_protocol::{Directory, OrganizerId, PaceFor, Round};

use super::town::{Town, lay_out};
use crate::Choice::{self, EncryptedReads, LightReads, WholePace, WholeReads};
use crate::consent::Consent;
use crate::keeper::{Record, State};
use crate::report::Report;
use crate::rows::Rows;
use crate::simulation::pieces::run_stored;
use crate::simulation::storage::stored_phone;
use crate::simulation::world::BEGINS_MS;
use crate::simulation::{Trial, at};
use crate::verdict::Verdict;
use crate::{Error, Event, Light, Reads};

struct Asked {
    town: Town,
    state: State,
}

impl Asked {
    fn new(pace_for: PaceFor) -> Self {
        let town = Town::new(1, pace_for, &[1; 5]);
        let state = town.phone();
        Self { town, state }
    }

    /// At the whole pace, with a word that covers no way of reading at the light one.
    fn frugal() -> Self {
        let mut it = Self::new(PaceFor::Whole);
        it.state.consent = Consent::up_to(0);
        it
    }

    /// The way that the phone tells her it has taken.
    fn notice(&self) -> Option<Choice> {
        let stored = Rows::of(&self.state, 0).state().unwrap();
        stored
            .status(at(self.town.world.now_ms()))
            .pace
            .notice?
            .choice
    }

    /// Lets ten rounds pass, and then signs a version that begins in so many more.
    fn announce(&mut self, rounds: u64, change: impl FnOnce(&mut Directory)) {
        self.town.world.round.0 += 10;
        self.town.world.amend(|it| {
            it.activation = Round(it.activation.0 + rounds);
            change(it);
        });
        (self.state.add_directories(&self.town.world.directories)).unwrap();
    }

    fn agree(&mut self, choice: Choice) -> Result<(), Error> {
        self.state.answer(choice, at(self.town.world.now_ms()))
    }

    /// Whether she is asked about the light pace or the whole, and how she reads now.
    fn standing(&self) -> (Option<PaceFor>, Option<Choice>) {
        let stored = Rows::of(&self.state, 0).state().unwrap();
        let pace = stored.status(at(self.town.world.now_ms())).pace;
        let about = |it: crate::Pace| it.light.map_or(PaceFor::Whole, |_| PaceFor::Light);
        (pace.question.map(about), pace.now.choice)
    }
}

#[test]
fn she_is_asked_during_the_notice_and_is_cut_off_from_the_moment_that_it_ends() {
    let (mut it, mut verdict) = (Asked::frugal(), Verdict::default());
    it.announce(2, lay_out(2));
    it.town.publish(2);
    let Asked { town, mut state } = it;
    town.read(&mut state, None);
    let [before, then] = [1, 0].map(|ms| at(town.world.now_ms() - ms));
    state.apply(Report::Level, before, &mut Vec::new()).unwrap();
    let Some(Event::PaceQuestion(pace)) = state.pace_question(before) else {
        panic!("she is not asked");
    };
    let light = pace.light.unwrap();
    assert_eq!((pace.from_ms, pace.has_begun), (then.wall_ms, false));
    assert_eq!((light.colluders, light.replicas, light.relays), (4, 6, 6));
    assert!((9_000_000..10_500_000).contains(&light.bytes_a_day));
    assert!(state.pace_question(before).is_none());
    assert!(matches!(
        verdict.review(&state, before),
        (Some(Event::Current), 1)
    ));

    assert!(matches!(
        verdict.review(&state, then).0,
        Some(Event::CutOff)
    ));
    assert!(matches!(state.pace_question(then), Some(Event::PaceQuestion(it)) if it.has_begun));
    assert!(state.status(then).cut_off && state.status(then).pace.is_undecided());
    state.agree(LightReads).unwrap();
    state.heed_choices();
    assert!(state.go_back(then).is_some() && state.pace_question(then).is_none());
}

#[test]
fn a_short_run_that_begins_undecided_still_reads_up_to_the_change() {
    let mut it = Asked::frugal();
    it.town.send(OrganizerId(0), 0, 10);
    it.town.publish(20);
    it.announce(0, lay_out(2));
    it.town.publish(20);
    let (world, mut trial) = (&it.town.world, Trial::new(&it.town.world, 1));
    trial.state = it.state;
    trial.run(world, world.now_ms()..world.now_ms() + 60_000, 0);
    let [(said_ms, Event::CutOff)] = trial.verdicts[..] else {
        panic!("{:?}", trial.verdicts);
    };
    assert!(matches!(trial.shown()[..], [(shown_ms, _)] if shown_ms < said_ms));
}

#[test]
fn a_light_reader_reads_no_whole_page_without_her_word_and_loses_nothing() {
    let mut town = Town::new(1, PaceFor::Whole, &[1]);
    town.send(OrganizerId(0), 0, 10);
    town.publish(100);
    let (world, half_ms) = (&town.world, BEGINS_MS + 100_000);
    let (folder, mut trial) = (stored_phone(world), Trial::new(world, 1));
    trial.reads = Reads::Light(Light::default());
    (trial.acts).push((
        half_ms,
        Box::new(|it| {
            assert!(it.status(at(BEGINS_MS)).pace.is_undecided());
            it.agree(WholePace).unwrap();
        }),
    ));
    run_stored(&mut trial, world, folder.path(), BEGINS_MS..half_ms);
    assert!(trial.read_ms.is_empty() && matches!(trial.verdicts[..], [(_, Event::CutOff)]));
    run_stored(&mut trial, world, folder.path(), half_ms..world.now_ms());
    assert!(trial.shown().len() == 1 && trial.seemed_current(world.now_ms()));
}

#[test]
fn a_subscriber_is_asked_again_when_fewer_would_have_to_collude() {
    for (choice, asks) in [(LightReads, true), (WholeReads, false)] {
        let mut it = Asked::new(PaceFor::Light);
        it.agree(choice).unwrap();
        it.announce(5, |it| {
            it.settings.replicas = 4;
            it.shards[0].truncate(4);
        });
        let question = it.state.status(at(it.town.world.now_ms())).pace.question;
        let told = question.map(|it| (it.light.unwrap().colluders, it.has_begun));
        assert_eq!(told, asks.then_some((3, false)));
    }
}

#[test]
fn a_new_light_reader_is_not_asked_about_whole_pages_from_before_its_time() {
    let mut it = Asked::new(PaceFor::Whole);
    it.announce(0, lay_out(2));
    it.agree(LightReads).unwrap();
    let now = at(it.town.world.now_ms());
    it.state.record.created = now;
    it.state.begin_run(Reads::Light(Light::default()), now);
    assert_eq!(it.standing().0, None);
}

#[test]
fn each_change_needs_her_word_unless_it_trusts_and_costs_no_more() {
    let ways = [
        (LightReads, Some(PaceFor::Whole)),
        (WholeReads, None),
        (EncryptedReads, None),
    ];
    for (choice, asks_on_return) in ways {
        let mut it = Asked::new(PaceFor::Whole);
        assert!(matches!(it.agree(LightReads), Err(Error::NoSuchPace)));
        let on_return = if choice == WholeReads {
            choice
        } else {
            EncryptedReads
        };
        for unasked in [EncryptedReads, on_return] {
            it.announce(0, lay_out(2));
            it.agree(WholePace).unwrap();
            assert_eq!(it.standing(), (None, Some(unasked)));
            assert_eq!(it.notice(), Some(unasked));
            it.agree(choice).unwrap();
            assert_eq!(it.notice(), None);
            it.announce(0, |it| {
                it.organizers[0].roster = Some(100);
                lay_out(2)(it);
            });
            assert_eq!(it.standing(), (None, Some(choice)));
            it.announce(5, Directory::pace_for_whole);
            assert_eq!(it.standing(), (asks_on_return, Some(choice)));
            assert_eq!(it.notice(), (choice == EncryptedReads).then_some(WholePace));
            it.agree(WholePace).unwrap();
            assert_eq!(it.standing(), (None, Some(choice)));
        }
    }
}

#[test]
fn so_do_pages_that_come_over_twice_as_often_as_she_agreed_to() {
    let mut it = Asked::new(PaceFor::Whole);
    it.announce(0, lay_out(6));
    it.agree(LightReads).unwrap();
    it.announce(0, lay_out(3));
    assert_eq!(it.standing(), (None, Some(LightReads)));
    it.announce(5, lay_out(2));
    assert_eq!(it.standing(), (Some(PaceFor::Light), Some(LightReads)));
    assert!(
        !it.state
            .status(at(it.town.world.now_ms()))
            .pace
            .is_undecided()
    );
    it.agree(LightReads).unwrap();
    assert_eq!(it.standing(), (None, Some(LightReads)));
}

#[test]
fn a_plan_that_is_withdrawn_needs_no_answer_and_one_that_is_signed_again_no_second() {
    let mut it = Asked::new(PaceFor::Whole);
    it.announce(100, lay_out(2));
    it.announce(0, Directory::pace_for_whole);
    assert_eq!(it.standing(), (None, Some(WholePace)));
    it.announce(100, lay_out(2));
    it.agree(LightReads).unwrap();
    it.announce(0, Directory::pace_for_whole);
    it.announce(80, lay_out(2));
    assert_eq!(it.standing(), (None, Some(WholePace)));
}

#[test]
fn her_answer_to_a_withdrawn_plan_is_not_taken_for_a_dearer_one() {
    let mut it = Asked::frugal();
    for (rounds, page_rounds) in [(100, Some(5)), (0, None), (80, Some(2))] {
        match page_rounds {
            Some(page_rounds) => it.announce(rounds, lay_out(page_rounds)),
            None => it.announce(rounds, Directory::pace_for_whole),
        }
        it.state.note_offer(at(it.town.world.now_ms()));
    }
    assert!(matches!(it.agree(LightReads), Err(Error::TermsChanged)));
    it.agree(LightReads).unwrap();
}

#[test]
fn joining_is_her_word_for_what_she_is_told_and_a_lost_row_is_not() {
    let mut it = Asked::new(PaceFor::Whole);
    it.announce(100, lay_out(2));
    (1..5).for_each(|id| _ = it.town.enrol(OrganizerId(id)));
    let (world, now) = (&it.town.world, at(it.town.world.now_ms()));
    let bytes = |state: &State| {
        state
            .status(now)
            .pace
            .next
            .unwrap()
            .light
            .unwrap()
            .bytes_a_day
    };
    let joined = State::new(
        world.directories.clone(),
        world.member.clone(),
        Record::default(),
    );
    let pace = joined.status(now).pace;
    assert_eq!(
        (pace.question, pace.notice, pace.next.unwrap().choice),
        (None, None, Some(EncryptedReads))
    );
    assert_eq!(bytes(&joined), 3 * bytes(&it.state));
    let mut rows = Rows::of(&joined, 0);
    rows.0.remove(&crate::rows::CONSENT);
    it.state = rows.state().unwrap();
    let next = it.state.status(now).pace.next.unwrap();
    assert_eq!(
        (next.choice, it.notice()),
        (Some(EncryptedReads), next.choice)
    );
}

#[test]
fn an_open_question_is_asked_again_when_its_terms_change() {
    let mut it = Asked::frugal();
    let told = |it: &mut Asked| match it.state.pace_question(at(it.town.world.now_ms())) {
        Some(Event::PaceQuestion(pace)) => Some((pace.from_ms, pace.light?.colluders)),
        _ => None,
    };
    it.announce(50, lay_out(2));
    let (from_ms, colluders) = told(&mut it).unwrap();
    it.announce(40, |it| {
        it.settings.replicas = 4;
        it.shards[0].truncate(4);
    });
    assert_eq!((colluders, told(&mut it)), (4, Some((from_ms, 3))));
}

/// With 60 channels, so that a page takes more data than an encrypted answer.
fn large(page_rounds: u16) -> impl FnOnce(&mut Directory) {
    move |it| {
        it.organizers[0].roster = Some(56 * lantern_protocol::CHANNEL_MEMBERS);
        lay_out(page_rounds)(it);
    }
}

#[test]
fn each_run_tells_her_once_of_a_way_that_the_phone_has_taken_until_she_names_one() {
    let mut it = Asked::new(PaceFor::Whole);
    it.announce(5, large(2));
    let told = |it: &mut Asked| match it.state.pace_question(at(it.town.world.now_ms()))? {
        Event::PaceNotice(pace) => Some((pace.choice?, pace.has_begun)),
        other => panic!("{other:?}"),
    };
    assert_eq!(
        (told(&mut it), told(&mut it)),
        (Some((EncryptedReads, false)), None)
    );
    it.town.world.round.0 += 10;
    assert_eq!(told(&mut it), Some((EncryptedReads, true)));
    it.state
        .begin_run(Reads::Stream, at(it.town.world.now_ms()));
    assert_eq!(told(&mut it), Some((EncryptedReads, true)));
    it.agree(EncryptedReads).unwrap();
    it.state
        .begin_run(Reads::Stream, at(it.town.world.now_ms()));
    assert_eq!(told(&mut it), None);
}

#[test]
fn no_way_is_taken_for_her_that_needs_over_twice_the_data_that_she_agreed_to() {
    let asked = (Some(PaceFor::Light), None);
    let mut it = Asked::new(PaceFor::Whole);
    it.announce(0, large(2));
    it.announce(0, large(1));
    assert_eq!(it.standing(), asked);

    let mut it = Asked::new(PaceFor::Whole);
    it.state.consent.behind_cache = true;
    it.announce(0, lay_out(2));
    assert_eq!(it.standing(), (None, Some(WholeReads)));
    it.announce(0, large(2));
    assert_eq!(it.standing(), asked);

    // Encrypted reads would be within a whole reader's data, but would trust two relays to withhold nothing.
    for choice in [LightReads, EncryptedReads, WholeReads] {
        let mut it = Asked::new(PaceFor::Whole);
        it.announce(0, large(6));
        it.agree(choice).unwrap();
        it.announce(0, large(2));
        assert_eq!(it.standing(), asked, "{choice:?}");
    }
}

#[test]
fn her_spare_data_is_as_much_again_as_her_way_takes_even_one_that_was_taken_for_her() {
    let mut it = Asked::new(PaceFor::Whole);
    it.announce(0, large(3));
    for choice in [None, Some(EncryptedReads), Some(LightReads)] {
        choice.inspect(|choice| it.agree(*choice).unwrap());
        let (directories, consent) = (&it.state.directories, it.state.consent);
        let usual = choice
            .unwrap_or(EncryptedReads)
            .bytes_a_day(directories.latest(), 1);
        assert_eq!(
            Some(consent.spare_bytes(directories, directories.latest(), 0)),
            usual
        );
    }
}

#[test]
fn an_encrypted_reader_is_asked_only_once_no_second_cooperative_is_left_to_vouch() {
    let mut it = Asked::new(PaceFor::Whole);
    it.announce(0, large(2));
    it.agree(EncryptedReads).unwrap();
    for count in (2..6).rev() {
        it.announce(0, |it| {
            it.settings.replicas = count;
            it.shards[0].truncate(count.into());
        });
        assert_eq!(it.standing(), (None, Some(EncryptedReads)));
    }
    it.announce(0, |it| {
        it.relays[1].cooperative = it.relays[0].cooperative.clone()
    });
    let question = it.state.status(at(it.town.world.now_ms())).pace.question;
    assert_eq!(question.unwrap().encrypted, None);
}
