//! Phones are enrolled, shared, cut off and told; people opt out; imports take effect whole.

use lantern_notification::Leave;
use lantern_notification::Notice::{Enrolled, Removed, Replaced};
use rand::distr::{Alphanumeric, SampleString};

use super::steps::*;
use super::*;
use crate::{AlertsQuery, Change, Named, Others, Person, Stage};

fn ids(ids: &[&str]) -> Vec<String> {
    ids.iter().map(|id| id.to_string()).collect()
}

fn of(people: &[Named]) -> Vec<&str> {
    people.iter().map(|it| &*it.id).collect()
}

/// Ana and Bo, who are enrolled on one phone and filed under their ids.
fn household() -> Bench {
    let mut bench = Bench::new(0);
    bench.put("ana", "Ana", &[]);
    bench.put("bo", "Bo", &[]);
    bench.enrol("ana", "ana");
    let invitation: Invitation = bench.invite("bo", false).parse().unwrap();
    let (key, device) = (
        bench.phones["ana"].key.clone(),
        bench.worker().books.listing.device.verifying_key(),
    );
    let (pair, reply) = invitation.accept(&key, &device, &mut bench.rng).unwrap();
    let phone = Phone {
        key,
        contact: Contact::new(pair),
        read: Vec::new(),
        inbox: Vec::new(),
        notices: Vec::new(),
    };
    bench.phones.insert("bo".into(), phone);
    let outcomes = bench.accept_all(&format!("Here it is: {reply}. Again: {reply}"));
    assert!(matches!(&outcomes[..], [
        ReplyOutcome::Enrolled { shares_phone_with, .. },
        ReplyOutcome::AlreadyEnrolled { id, .. },
    ] if of(shares_phone_with) == ["ana"] && id == "bo"));
    bench.drain();
    bench
}

#[test]
fn a_phone_is_told_when_it_is_enrolled_and_when_it_no_longer_is() {
    let mut bench = Bench::new(0);
    for id in ["moved", "removed", "robbed", "unwilling"] {
        bench.put(id, "Name", &[]);
        bench.enrol(id, id);
    }
    bench.drain();
    bench.worker().flush();
    bench.enrol("moved", "new");
    bench.worker().remove(ids(&["removed"])).unwrap();
    bench.worker().cut_off(ids(&["robbed"]), None).unwrap();
    bench.worker().opt_out(ids(&["unwilling"]), true).unwrap();
    bench.restart();
    bench.sent(to_all("hall"));
    bench.drain();
    bench.put("moved", "Married name", &[]);
    bench.drain();
    assert_eq!(
        bench.notices("new"),
        [(Enrolled, "Name"), (Enrolled, "Married name")]
    );
    assert_eq!(bench.notices("moved"), [(Enrolled, "Name"), (Replaced, "")]);
    for id in ["removed", "robbed", "unwilling"] {
        assert_eq!(bench.notices(id), [(Enrolled, "Name"), (Removed, "")]);
    }
    assert_eq!(
        (bench.phones_with("hall"), bench.texts("new").len()),
        (1, 1)
    );
    assert_eq!(
        bench.worker().person("robbed").unwrap().stage,
        Stage::NotInvited
    );
    assert!(
        bench
            .worker()
            .books
            .store
            .sealed_rows(Table::FormerPhones)
            .is_empty()
    );
    let history = bench.worker().alerts(&AlertsQuery::default()).unwrap();
    assert_eq!(history.alerts.len(), 1);
}

#[test]
fn an_alert_waits_behind_few_of_a_great_many_notices() {
    let mut bench = Bench::new(2000);
    bench.round(|_| true);
    let gone = Vec::from_iter((1..2000).map(|id| id.to_string()));
    bench.worker().remove(gone).unwrap();
    bench.work();
    assert!((1..=512).contains(&bench.worker().books.outbox.counts.notices));
    assert_eq!(bench.status().queued, 0);
}

#[test]
fn changes_of_phones_in_one_channel_hold_an_alert_up_in_no_other() {
    let mut bench = Bench::new(200);
    let channels = (bench.phones.iter()).map(|(id, it)| (id.clone(), bench.channel_of(it)));
    let (leaving, others): (Vec<_>, Vec<_>) = channels.partition(|it| it.1 == 0);
    let text = Alphanumeric.sample_string(&mut bench.rng, 1500);
    let alert = bench.sent(to_all(&text));
    for (id, _) in &leaving[..8] {
        bench.round(|_| true);
        bench.worker().opt_out(ids(&[id]), true).unwrap();
    }
    let have = others.iter().filter(|it| bench.texts(&it.0) == [&text]);
    assert_eq!(have.count(), others.len());
    bench.drain();
    assert!(leaving[..8].iter().all(|it| bench.texts(&it.0).is_empty()));
    let status = bench.alert(alert);
    assert_eq!((status.saved, status.dropped, status.may_have), (192, 8, 0));
    assert_eq!(bench.phones_with(&text), 192);
}

#[test]
fn changes_of_phones_do_not_keep_an_alert_from_all_of_their_channel() {
    let mut bench = Bench::new(200);
    let channel = (bench.phones.iter()).filter(|it| bench.channel_of(it.1) == 0);
    let channel = Vec::from_iter(channel.map(|it| it.0.clone()));
    let text = Alphanumeric.sample_string(&mut bench.rng, 1500);
    bench.sent(to_all(&text));
    for id in &channel[..12] {
        bench.round(|_| true);
        bench.worker().opt_out(ids(&[id]), true).unwrap();
    }
    let has_arrived = channel.iter().any(|id| bench.texts(id) == [&text]);
    assert!(has_arrived);
}

#[test]
fn an_alert_gets_through_a_change_of_phones_in_each_round_and_no_lost_phone_gets_it() {
    let ways: [fn(&mut Bench, &str); 4] = [
        |it, id| it.worker().opt_out(ids(&[id]), true).unwrap(),
        |it, id| it.worker().remove(ids(&[id])).unwrap(),
        |it, id| _ = it.worker().cut_off(ids(&[id]), None).unwrap(),
        |it, id| _ = it.enrol(id, &format!("new {id}")),
    ];
    for (has_keys, stride) in [(false, 1), (false, 37), (true, 1), (true, 37)] {
        // For each phone, its copies in runs that a change kept from saving anyone.
        let mut voided = BTreeMap::<String, usize>::new();
        let copies = |it: &Bench| {
            BTreeMap::from_iter(it.phones.iter().map(|it| (it.0.clone(), it.1.inbox.len())))
        };
        let mut bench = Bench::new(400);
        if has_keys {
            bench.options.key_delay = Some(Duration::ZERO);
            bench.restart();
            bench.settle_keys();
        }
        let all = (0..400).map(|it| it.to_string());
        let mut staying = Vec::from_iter(all.filter(|id| bench.channel_of(&bench.phones[id]) == 0));
        let text = Alphanumeric.sample_string(&mut bench.rng, 1500);
        let (alert, mut lost) = (bench.sent(to_all(&text)), Vec::new());
        for round in 0..50 {
            let pages = bench.offer(|_| true);
            let before = copies(&bench);
            let receipts = bench.publish(pages);
            let id = staying.remove(round * (stride - 1) % staying.len());
            let mut got = copies(&bench);
            got.retain(|label, count| *count > before[label]);
            lost.push((bench.texts(&id).len(), id.clone()));
            ways[round % 4](&mut bench, &id);
            bench.receive(receipts);
            // Another run may end in the same page, and that one saves its people.
            let books = &bench.worker().books;
            let (_, row) = books.outbox.find(&books.store, alert).unwrap();
            for label in got.keys().filter(|_| got.contains_key(&id)) {
                let person = label.strip_prefix("new ").map(|it| books.roster.number(it));
                if person.is_some_and(|it| row.unsaved().contains(it.unwrap())) {
                    *voided.entry(label.clone()).or_default() += 1;
                }
            }
        }
        let have = staying.iter().filter(|id| !bench.texts(id).is_empty());
        let (have, all) = (have.count(), staying.len());
        assert!(2 * have > all, "{has_keys}, {stride}: {have} of {all}");
        bench.drain();
        assert_eq!(bench.alert(alert).state, crate::State::Saved);
        assert!(staying.iter().all(|id| !bench.texts(id).is_empty()));
        for (had, id) in lost {
            assert_eq!(bench.texts(&id).len(), had);
            let label = format!("new {id}");
            if let Some(new) = bench.phones.get(&label).filter(|_| had == 0) {
                assert_eq!(bench.unmarked(&label), [&text]);
                assert_eq!(new.inbox.len(), 1 + voided.get(&label).unwrap_or(&0));
            }
        }
    }
}

#[test]
fn new_names_do_not_keep_a_merged_alert_from_the_rest_of_their_channel() {
    let mut bench = Bench::new(200);
    let channel = (bench.phones.iter()).filter(|it| bench.channel_of(it.1) == 0);
    let channel = Vec::from_iter(channel.map(|it| it.0.clone()));
    channel.iter().for_each(|id| bench.put(id, "Old", &[]));
    bench.drain();
    let text = Alphanumeric.sample_string(&mut bench.rng, 1500);
    bench.sent(Draft {
        merge: true,
        to: Audience::People(channel.clone()),
        ..to_all(&format!("{{{{name}}}} {text}"))
    });
    let mut renamed = Vec::new();
    for id in &channel[..16] {
        bench.round(|_| true);
        renamed.extend(bench.texts(id).is_empty().then_some(id));
        bench.mend_name(id, "New");
    }
    assert!(bench.phones_with(&format!("Old {text}")) > 0);
    bench.drain();
    assert!(channel.iter().all(|id| bench.texts(id).len() == 1));
    assert!((renamed.iter()).all(|id| bench.texts(id) == [format!("New {text}")]));
}

#[test]
fn people_who_share_a_phone_each_get_their_own_text() {
    let mut bench = household();
    bench.sent(Draft {
        merge: true,
        ..to_all("For {{name}}")
    });
    bench.drain();
    assert_eq!(
        [bench.texts("ana"), bench.texts("bo")],
        [["For Ana"], ["For Bo"]]
    );
    bench.restart();
    assert_eq!(
        of(&bench.worker().person("ana").unwrap().shares_phone_with),
        ["bo"]
    );
    let moved = bench.enrol("ana", "new");
    assert!(
        matches!(&moved, ReplyOutcome::Replaced { left_on_old_phone, .. } if left_on_old_phone.iter().map(|it| &it.named.id).eq(["bo"]))
    );
}

#[test]
fn cutting_off_a_shared_phone_asks_about_the_others() {
    for (others, cut_off) in [
        (Others::Keep, &["ana"][..]),
        (Others::CutOff, &["ana", "bo"]),
    ] {
        let mut bench = household();
        let asked = bench.worker().cut_off(ids(&["ana"]), None);
        assert!(matches!(asked, Err(Error::SharedPhone(people)) if people.first[0].id == "bo"));
        let people = bench.worker().cut_off(ids(&["ana"]), Some(others)).unwrap();
        assert_eq!(of(&people), cut_off);
        assert_eq!(bench.status().enrolled as usize, 2 - cut_off.len());
    }
}

#[test]
fn a_leave_code_opts_out_its_maker_alone() {
    let mut bench = household();
    let code = Leave::new(&bench.phones["bo"].key, bench.phones["bo"].contact.pair()).to_string();
    assert!(
        matches!(bench.accept(&code), ReplyOutcome::OptedOut { people } if of(&people) == ["bo"])
    );
    assert!(bench.worker().person("bo").unwrap().opted_out);
    assert_eq!(bench.worker().person("ana").unwrap().stage, Stage::Enrolled);
}

fn stage(bench: &mut Bench, slices: Vec<Vec<Change>>) {
    assert!(bench.worker().begin_import().unwrap());
    for slice in slices {
        bench.worker().stage_import(slice, 0).unwrap();
    }
}

pub fn import(bench: &mut Bench, changes: Vec<Change>) {
    stage(bench, vec![changes]);
    let mut answer = bench.worker().commit_import().unwrap();
    bench.work();
    answer.try_recv().unwrap().unwrap();
}

#[test]
fn no_import_undoes_an_opt_out_even_after_a_removal() {
    let mut bench = Bench::new(1);
    let (put, remove) = (
        Change::Put(Person::with_id("0".into())),
        Change::Remove("0".into()),
    );
    import(&mut bench, vec![Change::OptOut("0".into())]);
    for changes in [vec![put.clone()], vec![remove.clone(), put.clone()]] {
        import(&mut bench, changes);
        assert!(bench.worker().person("0").unwrap().opted_out);
    }
    import(&mut bench, vec![remove.clone()]);
    bench.restart();
    import(&mut bench, vec![put.clone()]);
    assert!(bench.worker().invite(ids(&["0"]), false).is_err());

    bench.worker().opt_out(ids(&["0"]), false).unwrap();
    import(&mut bench, vec![remove]);
    import(&mut bench, vec![put]);
    assert!(bench.worker().invite(ids(&["0"]), false).is_ok());
}

#[test]
fn the_next_tenant_inherits_no_phone_and_no_alert() {
    let mut bench = Bench::new(2);
    let scheduled = bench.sent(later(to("0", "your hearing"), SOON_MS));
    import(
        &mut bench,
        vec![Change::Replace(Person::with_id("0".into()))],
    );
    assert!(matches!(
        bench.send(to("0", "welcome")),
        Err(Error::NotEnrolled(_))
    ));
    bench.enrol("0", "next");
    bench.drain_after(scheduled);
    assert_eq!(bench.phones_with("your hearing"), 0);
    assert_eq!(bench.alert(scheduled).dropped, 1);
    assert_eq!(bench.notices("0"), [(Removed, "")]);
}

#[test]
fn an_import_that_crashes_at_any_step_takes_effect_whole_or_not_at_all() {
    for steps in 0..5 {
        let mut bench = Bench::new(0);
        let slice = |id: u32| vec![Change::Put(Person::with_id(id.to_string()))];
        stage(&mut bench, (0..3).map(slice).collect());
        if steps > 0 {
            drop(bench.worker().commit_import().unwrap());
        }
        (1..steps).for_each(|_| bench.worker().apply_import().unwrap());
        bench.restart();
        bench.work();
        assert_eq!(bench.status().people, if steps > 0 { 3 } else { 0 });
        assert!(
            bench
                .worker()
                .books
                .store
                .sealed_rows(Table::Import)
                .is_empty()
        );
    }
}

#[test]
fn an_import_that_would_pass_the_limit_is_refused_before_it_changes_anything() {
    let mut bench = Bench::new(2);
    bench.worker().remove(ids(&["1"])).unwrap();
    let room = bench.worker().books.roster.room();
    assert_eq!(room as usize, crate::MAX_PEOPLE - 2);
    let put = |id: &str| vec![Change::Put(Person::with_id(id.into()))];
    assert_eq!(bench.worker().stage_import(put("0"), room).unwrap(), room);
    assert!(bench.worker().stage_import(put("1"), room).is_err());
}
