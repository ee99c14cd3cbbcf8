use lantern_local_federation::founding;
use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{Changes, Directories, Identity, OrganizerId, RelayId, Settings};

use super::*;
use crate::amendment::{Amendment, Signers};
use crate::change::{Change, Reads, Tuning};
use crate::doubt::Remark;

/// A city's administrator, who signs offline and is never to be asked anything.
struct City {
    key: Identity,
    directories: Directories,
    now_s: u32,
}

impl City {
    fn new() -> Self {
        Self::with_relays(48)
    }

    fn with_relays(relays: u16) -> Self {
        let addresses = Vec::from_iter((0..relays).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let settings = Settings::sized_for(relays, 12_500 * u32::from(relays));
        let lanes = Vec::from_iter((0..relays * 25 / 4).map(|n| 2 + n % 7));
        let local = founding::local(settings, &addresses, &lanes, &mut rand::rng()).unwrap();
        Self {
            key: local.federation,
            directories: Directories::new(local.directory).unwrap(),
            now_s: 1000,
        }
    }

    /// Returns the most that a phone downloads for one of the new versions.
    fn sign(&mut self, change: Change) -> usize {
        let amendment = self.draft(change, None);
        assert_eq!(amendment.doubts, []);
        self.adopt(&amendment)
    }

    fn draft(&self, change: Change, delay_s: Option<u32>) -> Amendment {
        let survey = Survey::offline(self.directories.clone(), u64::from(self.now_s) * 1000);
        Amendment::new(&survey, change, delay_s).unwrap()
    }

    fn adopt(&mut self, amendment: &Amendment) -> usize {
        let signers = Signers {
            first: self.key.clone(),
            signing: self.key.clone(),
            keys: None,
        };
        let survey = Survey::offline(self.directories.clone(), 0);
        self.directories = amendment.sign(&survey, &signers).unwrap();
        self.now_s += 200;
        let versions = Vec::from_iter(
            self.directories
                .iter()
                .rev()
                .take(amendment.heralds.len() + amendment.versions.len() + 1),
        );
        let downloads = versions.array_windows().map(|[next, last]| {
            let changes = Changes::between(last, next).unwrap().encode();
            assert_eq!(Changes::apply(&changes, last).unwrap().id(), next.id());
            changes.len()
        });
        downloads.max().unwrap()
    }

    fn pace_for(&mut self, reads: Reads) -> usize {
        let mut tuning = Tuning::default();
        (tuning.pacing.pace_for, tuning.retention_days) = (Some(reads), Some(7));
        self.sign(Change::Set(tuning))
    }

    fn after(&self, seconds: u32) -> &Directory {
        self.directories
            .at_time(u64::from(self.now_s + seconds) * 1000)
    }
}

fn request(name: &str, roster: u32) -> Request {
    let name = name.into();
    Request::new(
        Role::Organizer { name, roster },
        &Identity::generate(&mut rand::rng()),
    )
}

#[test]
fn administration_goes_on_during_a_notice_and_phones_download_little() {
    let mut city = City::new();
    let (whole, newcomer) = (city.after(0).clone(), OrganizerId(300));
    let mut downloads = vec![city.pace_for(Reads::Light)];
    let planned = city.after(PACE_S).clone();
    for change in [
        Change::Revoke(OrganizerId(7)),
        Change::RetireRelays(vec![RelayId(3)]),
    ] {
        downloads.push(city.sign(change));
        assert_eq!(city.after(PACE_S).layout, planned.layout);
    }
    downloads.push(city.sign(Change::AddOrganizers(vec![request("Bo", 20_000)])));
    assert!(city.after(0).organizer(newcomer).is_some() && city.after(86_400).layout.is_none());
    assert_eq!(city.after(PACE_S).activation, planned.activation);
    assert_eq!(city.after(PACE_S).channels(newcomer), Some(3));

    city.now_s += PACE_S;
    downloads.push(city.sign(Change::Revoke(OrganizerId(8))));
    downloads.push(city.pace_for(Reads::Whole));
    downloads.push(city.sign(Change::Revoke(OrganizerId(9))));
    assert_eq!(
        city.after(0).channels(OrganizerId(9)),
        planned.channels(OrganizerId(9))
    );
    assert_eq!(city.after(PACE_S).settings.pace, whole.settings.pace);
    assert_eq!(city.after(PACE_S).organizers[..7], whole.organizers[..7]);
    assert!(downloads.iter().all(|bytes| *bytes < 1300), "{downloads:?}");
}

#[test]
fn a_layout_that_is_near_stays_as_announced_and_a_newcomer_gets_the_next() {
    let mut city = City::new();
    city.pace_for(Reads::Light);
    let planned = city.after(PACE_S).layout.clone();
    city.now_s += PACE_S - 1000;
    city.sign(Change::AddOrganizers(vec![request("Bo", 500)]));
    assert_eq!(city.after(1000).layout, planned);
    assert_eq!(city.after(LAYOUT_S).channels(OrganizerId(300)), Some(1));
}

#[test]
fn organizers_who_join_one_after_another_share_layouts_that_are_well_apart() {
    let mut city = City::new();
    city.pace_for(Reads::Light);
    city.now_s += 2 * PACE_S;
    let (before, channels) = (
        city.directories.latest().version,
        city.after(0).settings.pace,
    );
    for name in 0..12 {
        city.sign(Change::AddOrganizers(vec![request(&name.to_string(), 500)]));
        city.now_s -= 190;
    }
    assert!(city.directories.latest().version - before <= 4 * 12);
    let coming = city
        .directories
        .current_and_coming(u64::from(city.now_s) * 1000);
    let [first, second] = Vec::from_iter(coming.skip(1))[..] else {
        panic!("twelve organizers need two layouts");
    };
    assert_eq!(
        [first, second].map(|it| it.settings.pace - channels),
        [1, 12]
    );
    let gap_ms = (second.activation.0 - first.activation.0) * u64::from(first.settings.round_ms);
    assert!(gap_ms > 4000 * u64::from(channels));
}

#[test]
fn many_organizers_join_in_one_version_and_are_compared_with_each_other() {
    let mut city = City::new();
    let requests = ["Bo", "Cy", "bo"].map(|name| request(name, 500));
    let survey = Survey::offline(city.directories.clone(), 1_000_000);
    let add =
        |places: [usize; 2]| Change::AddOrganizers(places.map(|it| requests[it].clone()).into());
    let doubts = |places| Amendment::new(&survey, add(places), None).map(|it| it.doubts);
    assert!(matches!(
        doubts([0, 2]).unwrap()[..],
        [Doubt::Namesake { .. }]
    ));
    let twice = doubts([0, 0]).unwrap_err().to_string();
    assert_eq!(
        twice,
        "request 2, from Bo: it has the same key as request 1"
    );
    city.sign(add([0, 1]));
    let latest = city.directories.latest();
    assert_eq!((latest.version, &*latest.organizers[301].name), (3, "Cy"));
}

#[test]
fn a_revoked_organizer_keeps_her_channels_until_a_new_layout_and_then_waits_for_one() {
    let (mut city, her) = (City::new(), OrganizerId(0));
    city.pace_for(Reads::Light);
    city.now_s += PACE_S;
    let first = city.after(0).layout.clone();
    city.sign(Change::Revoke(her));
    city.sign(Change::ReplaceOrganizer(
        her,
        request("Organizer 0", 90_000),
    ));
    assert_eq!(city.after(PACE_S).layout, first);

    city.sign(Change::Revoke(her));
    city.pace_for(Reads::Light);
    city.now_s += LAYOUT_S;
    city.sign(Change::ReplaceOrganizer(her, request("Organizer 0", 500)));
    assert_eq!(
        [0, LAYOUT_S].map(|it| city.after(it).channels(her)),
        [Some(0), Some(1)]
    );
}

#[test]
fn pages_name_a_new_version_as_soon_as_a_notice_starts_and_earlier_plans_stay() {
    let mut city = City::new();
    city.pace_for(Reads::Light);
    assert!(city.after(0).version > 1 && city.after(0).layout.is_none());
    city.now_s += PACE_S;
    city.sign(Change::AddOrganizers(vec![request("Bo", 500)]));
    let (known, added) = (
        city.directories.latest().version,
        city.after(LAYOUT_S).clone(),
    );
    let mut tuning = Tuning::default();
    tuning.pacing.page_seconds = Some(20.0);
    city.sign(Change::Set(tuning.clone()));
    assert!(city.after(0).version > known);
    assert_eq!(city.directories.at(added.activation).layout, added.layout);

    city.now_s += LAYOUT_S;
    tuning.pacing.page_seconds = Some(4.0);
    city.sign(Change::Set(tuning));
    let gaps = [86_400, PACE_S].map(|it| city.after(it).settings.page_gap_ms());
    assert_eq!(gaps, [20_000, 4000]);
}

fn page_seconds(seconds: f64) -> Change {
    let mut tuning = Tuning::default();
    tuning.pacing.page_seconds = Some(seconds);
    Change::Set(tuning)
}

#[test]
fn steps_that_together_more_than_double_the_data_get_a_weeks_notice() {
    let mut city = City::new();
    city.pace_for(Reads::Light);
    city.now_s += PACE_S;
    // Those who joined at 8 s are not asked about 4 s, and so they are about 2 s.
    for (seconds, asks) in [
        (16, false),
        (8, false),
        (4, true),
        (2, true),
        (4, false),
        (2, false),
    ] {
        let change = page_seconds(seconds.into());
        let hurried = city.draft(change.clone(), Some(LAYOUT_S));
        assert_eq!(
            hurried.doubts.contains(&Doubt::SuddenPace),
            asks,
            "{seconds}"
        );
        city.sign(change);
        let has_begun =
            |after_s| city.after(after_s).settings.page_gap_ms() == 1000 * seconds as u64;
        assert_eq!([LAYOUT_S, PACE_S].map(has_begun), [!asks, true]);
        city.now_s += PACE_S;
    }
}

#[test]
fn a_smaller_shard_is_said_to_stop_phones_and_can_be_given_notice() {
    let mut city = City::with_relays(6);
    city.pace_for(Reads::Light);
    city.now_s += PACE_S;
    let warns = |it: &Amendment| {
        it.doubts
            .iter()
            .any(|it| it.to_string().contains("no alert"))
    };
    let retiring = city.draft(Change::RetireRelays(vec![RelayId(5)]), None);
    assert!(warns(&retiring));
    city.adopt(&retiring);
    let sudden = city.draft(Change::Step, None);
    assert!(warns(&sudden) && sudden.remarks.contains(&Remark::MembersAreAsked));

    let (known, planned) = (
        city.after(0).version,
        city.draft(Change::Step, Some(PACE_S)),
    );
    city.adopt(&planned);
    assert!(city.after(0).version > known, "phones would not hear of it");
    assert_eq!(
        [0, PACE_S].map(|it| city.after(it).fewest_colluders()),
        [4, 3]
    );
}
