//! Seeded workloads have the shape that their options ask for.

use std::collections::{HashMap, HashSet};

use clap::Parser;
use lantern_workload::{FaultKind, LANGUAGE, Recipe, RecipeError, Workload};

fn try_generate(options: &str) -> Result<Workload, RecipeError> {
    let line = format!("workload --members 20000 --organizers 30 {options}");
    Recipe::parse_from(line.split(' ')).generate()
}

fn generate(options: &str) -> Workload {
    try_generate(options).unwrap()
}

fn send_sizes(workload: &Workload) -> Vec<usize> {
    let size = |send| workload.recipients(send).len();
    workload.sends.iter().map(size).collect()
}

#[test]
fn every_shape_offers_exactly_its_notifications_to_members_on_the_roster() {
    for shape in ["citywide", "personal", "trickle", "day"] {
        for senders in ["zipf", "equal", "one"] {
            let workload = generate(&format!("{shape} --senders {senders} --notifications 7001"));
            assert_eq!(send_sizes(&workload).iter().sum::<usize>(), 7001);
            assert!(workload.sends.is_sorted_by_key(|send| send.at_ms));
            for send in &workload.sends {
                let roster = workload.roster(send.organizer);
                let enrolled = |member| roster.binary_search(member).is_ok();
                assert!(workload.recipients(send).iter().all(enrolled));
            }
        }
    }
}

#[test]
fn senders_are_skewed_equal_or_alone() {
    let zipf = send_sizes(&generate("citywide"));
    assert!(zipf[0] > 20 * zipf[29]);
    let equal = send_sizes(&generate("citywide --senders equal"));
    assert!(equal.iter().all(|size| size.abs_diff(200) < 5));
    assert_eq!(send_sizes(&generate("citywide --senders one")), [6000]);
}

#[test]
fn silence_has_the_roster_of_the_surge() {
    for senders in ["zipf", "equal", "one"] {
        let silence = generate(&format!("silence --senders {senders}"));
        let surge = generate(&format!("citywide --senders {senders}"));
        assert!(silence.sends.is_empty());
        assert!(silence.rosters == surge.rosters);
    }
}

#[test]
fn busy_members_are_on_25_rosters() {
    let mut rosters = HashMap::new();
    for member in generate("silence --busy-members 100")
        .rosters
        .values()
        .flatten()
    {
        *rosters.entry(*member).or_insert(0) += 1;
    }
    assert_eq!(rosters.len(), 20000);
    assert_eq!(rosters.values().filter(|&&count| count == 25).count(), 100);
}

#[test]
fn overlapping_rosters_stay_uneven_and_everyone_hears_from_each_organizer() {
    let workload = generate("everyone --overlap 1.5");
    let sizes = send_sizes(&workload);
    assert_eq!(sizes.iter().sum::<usize>(), 30_000);
    assert!(sizes[0] > 20 * sizes[29]);
    let mut rosters = HashMap::new();
    for member in workload.rosters.values().flatten() {
        *rosters.entry(*member).or_insert(0) += 1;
    }
    let on_at_least = |least| rosters.values().filter(|&&count| count >= least).count();
    assert_eq!([1, 25].map(on_at_least), [20_000, 10]);
    assert!((7_000..9_000).contains(&on_at_least(2)));

    let alone = generate("citywide --overlap 1.5 --senders one --busy-members 0");
    assert_eq!(alone.rosters.values().flatten().count(), 30_000);
    assert_eq!(send_sizes(&alone), [alone.roster(0).len()]);
}

#[test]
fn each_member_gets_every_alert_in_her_own_of_eight_languages() {
    let workload = generate("citywide --overlap 1.5 --languages 8 --probes 5 --probes-by-first");
    let mut languages = HashMap::new();
    for (&(_, member), fields) in &workload.fields {
        let hers = &fields[LANGUAGE];
        assert_eq!(*languages.entry(member).or_insert(hers), hers);
    }
    for send in &workload.sends {
        let recipients = workload.recipients(send).iter();
        let read: HashSet<_> = recipients.clone().map(|it| languages[it]).collect();
        let texts: HashSet<_> = recipients.map(|it| workload.text_for(send, *it)).collect();
        assert_eq!(texts.len(), read.len());
        assert!(send.text.len().abs_diff(280) < 40);
        assert!(!send.urgent || (send.organizer == 0 && send.translations.is_empty()));
    }
    assert_eq!(workload.sends[0].translations.len(), 7);
}

#[test]
fn a_seed_gives_the_same_workload_and_it_survives_its_files() {
    let options = "trickle --text-bytes 60-3000 --probes 9 --kill 5 --restart-after 3 \
                   --reconnect-percent 33";
    let workload = generate(options);
    assert!(workload == generate(options));
    assert!(workload != generate(&format!("{options} --seed 2")));
    assert_eq!(workload.live.len(), 9);
    assert_eq!(workload.faults[1].fault, FaultKind::Restart);
    assert!(workload.phone_events[0].members.len().abs_diff(2000) < 200);
    let folder = tempfile::tempdir().unwrap();
    workload.write(folder.path()).unwrap();
    assert!(workload == Workload::read(folder.path()).unwrap());
}

#[test]
fn impossible_recipes_are_refused() {
    for options in [
        "citywide --notifications 20001",
        "citywide --kill 49",
        "citywide --overlap 5",
        "everyone --notifications 5",
        "personal --notifications 4000000000",
    ] {
        assert!(try_generate(options).is_err(), "{options}");
    }
}

#[test]
fn groups_cover_each_roster_and_leave_the_sends_alone() {
    let (plain, grouped) = (generate("citywide"), generate("citywide --groups"));
    assert!(plain.sends == grouped.sends && plain.rosters == grouped.rosters);
    for send in &grouped.sends {
        let groups = &grouped.groups[&send.organizer];
        assert!(groups.values().any(|one| one == grouped.recipients(send)));
        let rows: usize = groups.values().map(Vec::len).sum();
        assert_eq!(rows, grouped.roster(send.organizer).len());
    }
}

#[test]
fn real_life_survives_its_files_and_leaves_none_behind() {
    let options = "citywide --groups --merge --churn-percent 3 --away-percent 33 --second-wave 60";
    let workload = generate(options);
    assert_eq!(send_sizes(&workload).iter().sum::<usize>(), 12_000);
    assert!(workload.changes.len().abs_diff(607) < 20);
    let folder = tempfile::tempdir().unwrap();
    for workload in [workload, generate("citywide")] {
        workload.write(folder.path()).unwrap();
        assert!(workload == Workload::read(folder.path()).unwrap());
    }
}

#[test]
fn a_merged_text_is_filled_in_once() {
    let mut workload = generate("citywide --merge");
    workload.sends[0].text = "{{name}} {{ flat }} {{name}} {{".into();
    let send = workload.sends[0].clone();
    let member = workload.recipients(&send)[0];
    let fields = [("name", "{{flat}}"), ("flat", "4B")].map(|(a, b)| (a.into(), b.into()));
    workload
        .fields
        .insert((send.organizer, member), fields.into());
    assert_eq!(workload.text_for(&send, member), "{{flat}} 4B {{flat}} {{");
}
