use lantern_notification::RATCHET_MS;

use super::*;
use crate::roster::rows::pair;
use crate::{Person, Stage, State, Upsert, Upserted};

fn person(id: &str, name: &str, group: &str) -> Person {
    Person {
        id: id.into(),
        name: name.into(),
        fields: [("flat".into(), format!("{id}B"))].into(),
        groups: [group.into()].into(),
    }
}

fn holds(haystack: &[u8], needle: &[u8]) -> bool {
    haystack
        .windows(needle.len())
        .any(|window| window == needle)
}

#[test]
fn importing_again_updates_details_and_keeps_enrolment() {
    let mut bench = Bench::new(2);
    let first = vec![
        person("0", "Ana", "north"),
        person("x", "Xi", "north"),
        person("x", "Xu", "north"),
    ];
    assert_eq!(
        bench
            .worker()
            .upsert(first.into_iter().map(steps::same).collect())
            .unwrap(),
        Upserted {
            added: 1,
            updated: 2,
            unchanged: 0,
            differing: None
        }
    );
    let second = vec![person("0", "Ana", "south"), person("x", "Xu", "north")];
    assert_eq!(
        bench.worker().upsert(second).unwrap(),
        Upserted {
            added: 0,
            updated: 1,
            unchanged: 1,
            differing: None
        }
    );
    for _ in 0..2 {
        let groups = bench.worker().books.roster.groups();
        let groups: Vec<_> = groups
            .iter()
            .map(|it| (it.name.as_str(), it.people, it.enrolled))
            .collect();
        assert_eq!(groups, [("north", 1, 0), ("south", 1, 1)]);
        bench.restart();
    }
    assert!(matches!(
        bench.send(to("x", "hall")),
        Err(Error::NotEnrolled(_))
    ));
    let draft = Draft {
        to: Audience::Group("south".into()),
        merge: true,
        ..to_all("{{name}}, {{flat}}")
    };
    assert_eq!(bench.preview(draft.clone()).unwrap().sample, "Ana, 0B");
    bench.send(draft).unwrap();
    bench.drain();
    assert_eq!(
        (bench.texts("0"), bench.texts("1")),
        (vec!["Ana, 0B"], vec![])
    );
}

#[test]
fn people_are_paged_searched_and_filtered() {
    let mut bench = Bench::new(3);
    let people = (0..10).map(|id| person(&id.to_string(), ["Éva", "Bo"][id % 2], "all"));
    bench
        .worker()
        .upsert(people.map(steps::same).collect())
        .unwrap();
    let mut query = PeopleQuery {
        search: Some("éV".into()),
        enrolled: Some(false),
        limit: 2,
        ..Default::default()
    };
    let mut pages = Vec::new();
    loop {
        let page = bench.worker().people(&query).unwrap();
        pages.push(
            page.people
                .iter()
                .map(|it| it.person.id.as_str())
                .collect::<String>(),
        );
        let Some(next) = page.next else { break };
        query.from = next;
    }
    assert_eq!(pages, ["46", "8"]);
}

#[test]
fn an_invitation_works_once_and_can_be_withdrawn() {
    let mut bench = Bench::new(0);
    bench
        .worker()
        .upsert(vec![person("ana", "Ana", "north")])
        .unwrap();
    let withdrawn = bench.invite("ana", false);
    assert_eq!(bench.invite("ana", false), withdrawn);
    let invitation = bench.invite("ana", true);
    bench.restart();
    assert_eq!(bench.worker().person("ana").unwrap().stage, Stage::Invited);
    let codes = [
        bench.answer("finder", &withdrawn),
        "lantern:reply:nonsense".into(),
        bench.answer("ana", &invitation),
        bench.answer("onlooker", &invitation),
    ];
    let again = codes[3].clone();
    let outcomes = bench.accept_all(&codes.join(" "));
    let rejected = outcomes
        .iter()
        .map(|outcome| matches!(outcome, ReplyOutcome::Rejected { .. }));
    assert!(rejected.eq([true, true, false, true]));
    assert!(matches!(
        bench.accept(&again),
        ReplyOutcome::Rejected { .. }
    ));
    bench.send(to_all("hall")).unwrap();
    bench.drain();
    assert_eq!(
        (bench.texts("ana"), bench.phones_with("hall")),
        (vec!["hall"], 1)
    );
}

#[test]
fn what_is_queued_follows_a_member_to_a_new_phone() {
    let mut bench = Bench::new(2);
    bench.send(to_all("hall")).unwrap();
    bench.work();
    let invitation = bench.invite("0", false);
    let reply = bench.answer("new", &invitation);
    assert!(matches!(
        bench.accept(&reply),
        ReplyOutcome::Replaced { .. }
    ));
    bench.drain();
    assert_eq!(["0", "new", "1"].map(|id| bench.texts(id).len()), [0, 1, 1]);
}

#[test]
fn a_removed_person_gets_nothing_and_leaves_no_place_for_another() {
    let mut bench = Bench::new(2);
    let alert = bench.send(to_all("hall")).unwrap().alert;
    bench.work();
    bench.worker().remove(vec!["1".into()]).unwrap();
    bench.drain();
    let status = bench.worker().alert(alert).unwrap();
    assert_eq!(
        (status.state, status.saved, status.recipients),
        (State::Saved, 1, 1)
    );
    assert!(bench.texts("1").is_empty());
    bench.worker().remove(vec!["0".into()]).unwrap();
    bench.restart();
    let namesake = bench.pair("0".into());
    bench.worker().enrol(vec![namesake]).unwrap();
    assert!(
        bench
            .send(Draft {
                to: Audience::RecipientsOf(alert),
                ..to_all("park")
            })
            .is_err()
    );
}

#[test]
fn the_folder_shows_no_name_text_or_key() {
    let mut bench = Bench::new(1);
    bench
        .worker()
        .upsert(vec![steps::same(person(
            "0",
            "Ana Lighthouse",
            "harbour tenants",
        ))])
        .unwrap();
    let alert = bench.send(to("0", "meet at the pier")).unwrap().alert;
    let (disk, member) = (bench.disk(), bench.phones["0"].key.public());
    let secrets: [&[u8]; 6] = [
        b"Lighthouse",
        b"harbour",
        b"the pier",
        &member,
        bench.local.organizers[0].seed(),
        &alert.0.to_be_bytes(),
    ];
    assert!(secrets.iter().all(|secret| !holds(&disk, secret)));
    assert!(matches!(
        Store::open(bench.dir.path(), &Lock::key(LOCK)),
        Err(Error::AlreadyRunning)
    ));
    bench.worker = None;
    assert!(matches!(
        Store::open(bench.dir.path(), &Lock::key([0; 32])),
        Err(Error::WrongPassphrase)
    ));
}

#[test]
fn certified_time_moves_the_ratchet_and_erases_the_old_rows() {
    let mut bench = Bench::new(0);
    let people = (0..1200).map(|id| person(&id.to_string(), &"n".repeat(id % 90), "all"));
    bench.worker().upsert(people.collect()).unwrap();
    bench.enrolled_ms -= 3 * RATCHET_MS;
    let enrolments = (0..1200).map(|id| bench.pair(id.to_string())).collect();
    bench.worker().enrol(enrolments).unwrap();
    let old_rows = bench.worker().books.store.sealed_rows(Table::People);
    let mut expected = bench.phones["1199"].contact.pair().clone();
    let settings = bench.local.directory.settings.clone();
    bench.round = settings.round_at(now_ms() - RATCHET_MS);
    bench.round(|_| true);
    expected.forget_before(
        lantern_notification::Era::FIRST,
        settings.round_start_ms(bench.round) - RATCHET_MS,
    );
    let disk = bench.disk();
    let pieces: HashSet<&[u8]> = disk.windows(16).collect();
    assert_eq!(old_rows.len(), 1200);
    assert!(
        old_rows
            .iter()
            .flat_map(|row| row.chunks_exact(16))
            .all(|piece| !pieces.contains(piece))
    );
    bench.restart();
    assert_eq!(pair(&bench.worker().books.store, 1199).unwrap(), expected);
}

#[test]
fn a_receipt_from_the_far_future_erases_nothing_that_is_needed() {
    let mut bench = Bench::new(1);
    let today = bench.round;
    bench.round = (bench.local.directory.settings).round_at(now_ms() + 10_000 * RATCHET_MS);
    let phones = std::mem::take(&mut bench.phones);
    bench.round(|_| true);
    (bench.round, bench.phones) = (today, phones);
    bench.send(to("0", "hall")).unwrap();
    bench.drain();
    assert_eq!(bench.texts("0"), ["hall"]);
}

#[test]
fn a_uid_from_after_a_backup_never_leads_to_whoever_gets_its_number() {
    let [mut one, mut other] = [(); 2].map(|()| Bench::new(1));
    let uid = one.worker().person("0").unwrap().uid;
    one.restart();
    assert_eq!(one.worker().person(&uid).unwrap().person.id, "0");
    assert!(matches!(
        other.send(to(&uid, "yours")),
        Err(Error::UnknownPerson(_))
    ));
}

#[test]
fn an_alert_follows_its_person_to_a_new_id_and_not_to_the_old_ids_next_holder() {
    let mut bench = Bench::new(1);
    let alert = bench.sent(steps::later(to("0", "your hearing"), steps::SOON_MS));
    let moved = Upsert {
        uid: Some(bench.worker().person("0").unwrap().uid),
        ..steps::same(person("7C", "Garcia", "north"))
    };
    bench.worker().upsert(vec![moved]).unwrap();
    bench.put("0", "Lopez", &[]);
    bench.enrol("0", "lopez");
    bench.restart();
    bench.drain_after(alert);
    assert_eq!(["0", "lopez"].map(|it| bench.texts(it).len()), [1, 0]);
    assert_eq!(bench.alert(alert).to, Audience::People(vec!["7C".into()]));
}
