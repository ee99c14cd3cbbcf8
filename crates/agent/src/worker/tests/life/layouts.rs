//! Lives at the light pace, and through changes of the layout and the pace.

use super::super::channels::lay_out;
use super::*;

impl Life {
    /// The relays give the agent the versions that it lacks, as after a restore.
    pub(super) fn send_versions(&mut self) {
        let known = self
            .bench
            .worker()
            .books
            .listing
            .directories
            .latest()
            .version;
        for next in self.versions.iter().filter(|it| it.version > known) {
            self.bench.worker().hear(Notice::Directory(next.clone()));
        }
    }

    pub(super) fn catch_up(&mut self) {
        self.publish();
        self.bench.lagging = None;
    }

    /// What is under way is published under the old version or the new, and one shard may stay behind.
    fn change_layout(&mut self, channels: Option<u16>, lags: bool) {
        if self.chance(0.5) {
            self.publish();
        }
        self.tell(format!(
            "her channels become {channels:?}; a shard lags: {lags}"
        ));
        // The agent takes no receipt for these, so it is as if the leader had kept them.
        if let Some(offers) = self.under_way.take() {
            for (channel, offered) in offers.pages.iter().enumerate() {
                self.read_offer(channel, offered.clone(), &offers.permits);
            }
            self.under_way = Some(offers);
        }
        self.bench.lagging = lags.then(|| self.bench.local.directory.clone());
        (self.versions).push(self.bench.sign_version(|it| lay_out(it, channels)));
        match self.rng.random_range(0..6) {
            0 => self.crash(),
            1 => self.stop_and_start(),
            _ => self.send_versions(),
        }
    }
}

#[test]
fn so_it_does_at_the_light_pace() {
    for seed in seeds("0..6") {
        let mut channels = Some(1 + (seed % 5) as u16);
        let found = |life: &mut Life| {
            (channels.take().into_iter()).for_each(|it| life.change_layout(Some(it), false))
        };
        Life::play_with(seed, found).assert_sound(seed);
    }
}

#[test]
fn so_it_does_while_the_layout_and_the_pace_keep_changing() {
    let change = |life: &mut Life| match life.rng.random_range(0..12) {
        0 => {
            let channels = life.chance(0.75).then(|| life.rng.random_range(1..5));
            let lags = life.chance(0.3);
            life.change_layout(channels, lags);
        }
        1..4 if life.bench.lagging.is_some() => life.catch_up(),
        _ => {}
    };
    seeds("0..12").for_each(|seed| Life::play_with(seed, change).assert_sound(seed));
}
