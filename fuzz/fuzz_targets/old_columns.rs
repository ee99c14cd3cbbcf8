//! Recorded columns of older formats. The input edits those of one scan, and then publishes them in any order.
#![no_main]

use std::sync::LazyLock;

use ed25519_dalek::VerifyingKey;
use lantern_notification::{Columns, Contact, Layout};
use serde_json::Value;

static RECORDING: LazyLock<Value> = LazyLock::new(|| {
    serde_json::from_str(include_str!(
        "../../crates/notification/old-vectors/recorded-scans.json"
    ))
    .unwrap()
});

fn bytes(place: &Value) -> Vec<u8> {
    let text = RECORDING["bytes"][place.as_u64().unwrap() as usize].as_str();
    hex::decode(text.unwrap()).unwrap()
}

fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

/// Which column to publish, and bytes to XOR over it at these places.
type Published = (u8, Vec<(u8, u8)>);

libfuzzer_sys::fuzz_target!(|input: (u16, Vec<Published>)| {
    let scans = Vec::from_iter(
        RECORDING["scans"]
            .as_object()
            .unwrap()
            .values()
            .flat_map(list),
    );
    let scan = scans[usize::from(input.0) % scans.len()];
    let columns = Vec::from_iter(
        list(&scan["pages"])
            .iter()
            .flat_map(|it| list(&it[3]))
            .map(bytes),
    );
    let [time_ms, format] = [1, 2].map(|at| scan["pages"][0][at].as_u64().unwrap());
    let (format, column_bytes) = ((format as u8).try_into().unwrap(), columns[0].len());
    let page = |number, bytes: Vec<u8>| {
        Columns::new(
            number,
            time_ms,
            Layout {
                format,
                column_bytes,
            },
            bytes.into(),
        )
    };
    let member = postcard::from_bytes(&bytes(&scan["member"])).unwrap();
    let device = VerifyingKey::try_from(&bytes(&scan["device"])[..]).unwrap();
    let mut contact: Contact = postcard::from_bytes(&bytes(&scan["contact"])).unwrap();
    let mut earlier = Vec::new();
    for (number, (nth, edits)) in (0..).zip(input.1) {
        let mut column = columns[usize::from(nth) % columns.len()].clone();
        for (at, mask) in edits {
            column[usize::from(at) % column_bytes] ^= mask;
        }
        let page = page(number, column);
        for verified in contact.scan(&member, &device, &page, &earlier) {
            // Edits can undo a forgery, but every alert that was recorded has one time and a small id.
            assert!(
                verified.content().sent_ms == 1_728_043_200_000 && verified.content().id.0 < 16
            );
        }
        earlier.push(page);
    }
});
