use lantern_local_federation::founding;
use lantern_protocol::{
    Directories, Directory, OrganizerId, RecordFormat, Round, Selection, Settings, sizing,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::amendment::{Amendment, Signers};
use crate::change::{Change, Fit};
use crate::doubt::Remark;
use crate::survey::Survey;

const PACE: u16 = 22;

fn in_a_round(roster: u32) -> u16 {
    let wanted = (2 * roster * u32::from(PACE)).div_ceil(600_000) as u16;
    wanted.next_power_of_two().clamp(2, PACE)
}

fn for_a_committee(roster: u32) -> u16 {
    in_a_round(roster).min(6)
}

fn for_a_list(roster: u32) -> u16 {
    in_a_round(roster).max(roster.div_ceil(2611) as u16)
}

/// The nth largest has an nth of the largest.
fn city(largest: u32) -> Vec<u32> {
    Vec::from_iter((1..=300).map(|nth| largest / nth))
}

/// A federation of an earlier release.
struct Past {
    rosters: Vec<u32>,
    directories: Directories,
    signers: Signers,
}

impl Past {
    /// `to_come` are members that its founder allowed for, beyond the rosters.
    fn founded(
        selection: Option<Selection>,
        rule: fn(u32) -> u16,
        rosters: Vec<u32>,
        to_come: u32,
    ) -> Self {
        let mut settings = Settings {
            pace: PACE,
            members: Some((rosters.iter().sum::<u32>() + to_come).into()),
            selection,
            ..Settings::sized_for(selection.map_or(4, |_| 48), 600_000)
        };
        settings.set_columns(RecordFormat::Bundled, 204);
        let addresses = (0..settings.shards).map(|n| (format!("r{n}:1"), format!("r{n}:2")));
        let lanes = Vec::from_iter(rosters.iter().copied().map(rule));
        let (addresses, rng) = (Vec::from_iter(addresses), &mut StdRng::seed_from_u64(1));
        let local = founding::local(settings, &addresses, &lanes, rng).unwrap();
        Self {
            rosters,
            directories: Directories::new(local.directory).unwrap(),
            signers: Signers {
                first: local.federation.clone(),
                signing: local.federation,
                keys: None,
            },
        }
    }

    fn then(mut self, edit: impl FnOnce(&mut Directory)) -> Self {
        let last = self.directories.latest();
        let mut next = last.successor(Round(last.activation.0 + 10));
        edit(&mut next);
        let next = next.sign(&self.signers.signing).unwrap();
        self.directories.add(next).unwrap();
        self
    }

    fn on_the_rota(self) -> Self {
        self.then(|it| it.settings.selection = Some(Selection::Rota))
    }

    fn upgrade(&self) -> Amendment {
        let survey = Survey::offline(self.directories.clone(), 1_000_000);
        Amendment::new(&survey, Change::Upgrade(Fit::default()), Some(10)).unwrap()
    }

    /// By what factor the upgrade misses the lanes of a true roster, at worst. Nothing tells apart those
    /// whose lanes were capped, so they are held to their mean.
    fn error(self) -> f64 {
        let survey = Survey::offline(self.directories.clone(), 0);
        let signed = self.upgrade().sign(&survey, &self.signers).unwrap();
        let (after, all) = (signed.latest(), self.rosters.iter().sum::<u32>());
        let right = |id: &OrganizerId| {
            let roster = self.rosters[id.0 as usize];
            f64::from(sizing::lanes_among(&after.settings, roster, all.into()))
        };
        let capped = self.capped();
        let errors = after.organizers.iter().map(|it| {
            let right = match capped.contains(&it.id) {
                true => capped.iter().map(right).sum::<f64>() / capped.len() as f64,
                false => right(&it.id),
            };
            let ratio = right / f64::from(it.lanes);
            ratio.max(ratio.recip())
        });
        errors.fold(1.0, f64::max)
    }

    fn capped(&self) -> Vec<OrganizerId> {
        let named = |remark| match remark {
            Remark::EstimatedLanes(ids) => Some(ids),
            _ => None,
        };
        self.upgrade().remarks.into_iter().find_map(named).unwrap()
    }
}

/// Two lanes in a round stood for any roster up to 27,000, which now has from four to ten.
const ROUGH: f64 = 2.5;

fn committee(largest: u32) -> Past {
    Past::founded(
        Some(Selection::Committee),
        for_a_committee,
        city(largest),
        0,
    )
}

#[test]
fn a_committees_lanes_are_not_taken_for_a_rotas_once_it_has_gone() {
    for largest in [100_000, 160_000, 230_000, 318_000] {
        let error = committee(largest).on_the_rota().error();
        assert!(error <= ROUGH, "{error} with {largest}");
        assert_eq!(error, committee(largest).error());
    }
}

#[test]
fn those_whose_lanes_were_capped_are_named() {
    let capped = committee(318_000).on_the_rota().capped();
    assert_eq!(capped, [0, 1, 2, 3, 4].map(OrganizerId));
}

#[test]
fn a_rota_from_before_lists_is_not_taken_for_a_later_one() {
    for (selection, largest) in [(None, 160_000), (Some(Selection::Rota), 318_000)] {
        let error = Past::founded(selection, in_a_round, city(largest), 0).error();
        assert!(error <= ROUGH, "{error} with {selection:?}");
    }
}

#[test]
fn one_organizer_who_was_resized_for_lists_says_nothing_of_the_others() {
    let resize = |it: &mut Directory| it.organizers[2].lanes = for_a_list(106_000);
    let error = committee(318_000).on_the_rota().then(resize).error();
    assert!(error <= ROUGH, "{error}");
}

#[test]
fn members_who_are_yet_to_come_are_not_given_to_the_largest_organizer() {
    let rosters = Vec::from_iter(city(318_000).into_iter().skip(6));
    let error = Past::founded(Some(Selection::Rota), for_a_list, rosters, 2_000_000).error();
    assert!(error <= 1.25, "{error}");
}

#[test]
fn lanes_that_followed_the_pace_are_read_as_they_were_given() {
    let slow_down = |it: &mut Directory| {
        it.settings.pace = 8;
        it.organizers.iter_mut().for_each(|it| it.lanes = 2);
    };
    let error = committee(318_000).then(slow_down).error();
    assert!(error <= ROUGH, "{error}");
}
