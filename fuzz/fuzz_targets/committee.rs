//! A round of four real seats, in which the input replaces or masks one message, or is an offer.
#![no_main]

use std::collections::VecDeque;
use std::sync::Arc;

use lantern_committee::{Class, Message, Output, Seat, split};
use lantern_fuzz::FEDERATION;
use lantern_protocol::committee::{Duty, Seats};
use lantern_protocol::{OrganizerId, RelayId, Round, Shard};
use rand::SeedableRng;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((&[target, kind], body)) = data.split_first_chunk() else {
        return;
    };
    let (directory, rng) = (
        &FEDERATION.directory,
        &mut rand_chacha::ChaCha8Rng::seed_from_u64(0),
    );
    let duty = Duty {
        shard: Shard(0),
        round: Round(1),
        directory: 1,
        seats: Seats([0, 1, 2, 3].map(RelayId)),
        columns: directory.settings.pace,
    };
    let mut seats = [0, 1, 2, 3].map(|seat: u16| {
        let identity = Arc::new(FEDERATION.relays[usize::from(seat)].clone());
        Seat::new(directory, duty, (RelayId(seat), identity), rng)
    });
    let column = vec![7; directory.settings.column_bytes.into()];
    let offers = split(
        directory,
        &duty,
        1,
        |_, _| Some((Class::FIRST, &column)),
        rng,
    );
    for (nth, (seat, offer)) in seats.iter_mut().zip(offers).enumerate() {
        // One seat lacks the offer, so that gaps are filled too.
        if nth != 2 {
            seat.handle_offer(OrganizerId(0), offer).unwrap();
        }
        if let Ok(offer) = postcard::from_bytes(body) {
            let _ = seat.handle_offer(OrganizerId(1), offer);
        }
        seat.close();
    }
    let (mut flying, mut count, mut is_chosen) = (VecDeque::new(), 0, false);
    loop {
        for (from, seat) in (0..).map(RelayId).zip(&mut seats) {
            while let Some(output) = seat.poll_output() {
                match output {
                    Output::Send(to, message) => flying.push_back((from, to, message)),
                    // A false report can leave the offer out, since a second seat lacks it.
                    Output::Chosen(pages, _) => {
                        is_chosen = true;
                        let has =
                            |page: &&bytes::Bytes| page.chunks(column.len()).any(|it| it == column);
                        assert!([0, pages.len()].contains(&pages.iter().filter(has).count()));
                    }
                    _ => {}
                }
            }
        }
        let Some((from, to, mut message)) = flying.pop_front() else {
            assert!(is_chosen || !body.is_empty() || target > 0);
            assert!(count < 256, "the input cannot name the last messages");
            return;
        };
        count += 1;
        match (&mut message, count == usize::from(target)) {
            (Message::Step(_, bytes), true) if kind % 3 == 0 => *bytes = body.to_vec().into(),
            // Most steps have one right length, which a mask keeps.
            (Message::Step(_, bytes), true) if kind % 3 == 1 => {
                let mask = body.iter().chain(std::iter::repeat(&0));
                *bytes = bytes.iter().zip(mask).map(|(a, b)| a ^ b).collect();
            }
            (_, true) => message = postcard::from_bytes(body).unwrap_or(message),
            _ => {}
        }
        seats[usize::from(to.0)].handle_message(from, message);
    }
});
