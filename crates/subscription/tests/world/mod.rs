//! A light federation of six replicas, with random pages.

#![allow(dead_code, reason = "each test uses a part")]

use lantern_local_federation::founding::local;
use lantern_protocol::{
    Bucket, CHANNEL_MEMBERS, Directory, Hash, Header, Identity, Page, PageNumber, Places, RelayId,
    Round, Settings,
};
use lantern_subscription::{SealingKey, Share, Sharing};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const BUCKET: Bucket = Bucket(0);

pub struct World {
    pub directory: Directory,
    pub keys: Vec<SealingKey>,
    pub relays: Vec<Identity>,
    pub rng: StdRng,
}

impl World {
    pub fn new(channels: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(38);
        let addresses = Vec::from_iter((0..6).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let local = local(
            Settings::sized_for(6, 1000),
            &addresses,
            &vec![2; channels],
            &mut rng,
        )
        .unwrap();
        let mut directory = Directory::clone(&local.directory);
        directory.lay_out(2, CHANNEL_MEMBERS).unwrap();
        let relays = (0..).map(RelayId).zip(&local.relays);
        let keys = Vec::from_iter(
            relays.map(|it| SealingKey::generate(&directory.federation, it, 0, &mut rng)),
        );
        Self {
            directory,
            keys,
            relays: local.relays,
            rng,
        }
    }

    /// Every fifth column is absent.
    pub fn page(&mut self) -> Page {
        let (settings, rng) = (&self.directory.settings, &mut self.rng);
        let absent = (0..settings.pace).map(|channel| channel % 5 == 4);
        let bytes = absent
            .clone()
            .flat_map(|it| vec![it; settings.column_bytes.into()]);
        Page {
            header: Header {
                bucket: BUCKET,
                number: PageNumber(7),
                round: Round(20),
                directory: 1,
                previous: Hash([3; 32]),
            },
            column_bytes: settings.column_bytes,
            body: bytes
                .map(|absent| if absent { 0 } else { rng.random() })
                .collect(),
            places: Some(Places::new(0, absent)),
        }
    }

    /// With the shares as the first four relays open them.
    pub fn subscribe(&mut self, channels: [u16; 2]) -> (Sharing, Vec<Share>) {
        let (directory, rng) = (&self.directory, &mut self.rng);
        let mut sharing =
            Sharing::new(directory, (BUCKET, Some(RelayId(0))), channels, 4, rng).unwrap();
        let shares = Vec::from_iter(self.keys[..4].iter().enumerate().map(|(nth, key)| {
            let sealed = sharing.seal(nth, (directory, key.signed()), rng).unwrap();
            key.open(directory, &sharing.terms(), &sealed).unwrap()
        }));
        (sharing, shares)
    }
}
