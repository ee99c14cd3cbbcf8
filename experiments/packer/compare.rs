//! The columns that the same loads take by the packer, by streams with tags and by streams.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_notification::*;
use lantern_protocol::{RecordFormat, Share};

const TEXT: &str = "The water will be off on Thursday from nine until about four, while the pipes under the \
    car park are replaced. Please fill a few bottles the night before, and look in on any neighbour \
    who may not see this. The hall will be open all day, with tea and working toilets. Thank you.";

/// Its name, the pages between turns, the alerts, the members of each, and whether its text is merged.
const LOADS: [(&str, u64, u64, usize, bool); 11] = [
    ("lone", 22, 1, 1, false),
    ("list of 3", 22, 1, 3, false),
    ("list of 8", 22, 1, 8, false),
    ("list of 14", 22, 1, 14, false),
    ("list of 32", 1, 1, 32, false),
    ("list of 200", 4, 1, 200, false),
    ("list of 2,344", 1, 1, 2344, false),
    ("list of 130, far turns", 49, 1, 130, false),
    ("merged, 32", 1, 1, 32, true),
    ("8 texts, 4 members each", 1, 8, 4, false),
    ("40 personal texts", 1, 40, 1, false),
];

macro_rules! push {
    ($to:expr, $alerts:expr, $members:expr, $pair:expr, $fields:expr) => {
        for alert in $alerts {
            match $fields {
                Some(it) => $to.push_merged(alert, Priority::Bulk, vec![(0, $pair, it); $members]),
                None => $to.push(alert, Priority::Bulk, vec![(0, $pair); $members]),
            }
        }
    };
}

fn main() {
    let (device, rng) = (Arc::new(SigningKey::from_bytes(&[1; 32])), &mut rand::rng());
    let member = MemberKey::generate(rng).public();
    let pair = Pair::from_shared_secret(&[2; 32], member, &device.verifying_key(), 0);
    let (format, column_bytes) = (RecordFormat::Revised, 204);
    let layout = Layout {
        format,
        column_bytes,
    };
    let codes = String::from_iter((0..120).map(|it| format!("{:x}", it * 7919 % 4093)));
    for text in [
        TEXT.to_owned(),
        format!("{TEXT}{}", &codes[..60]),
        format!("{TEXT}{codes}"),
    ] {
        for (name, gap, alerts, members, is_merged) in LOADS {
            let fields = Fields::new(&["Ana Díaz", "4B"]).filter(|_| is_merged);
            let alerts = Vec::from_iter((0..alerts).map(|id| {
                let mut content = Content::new(AlertId(id), Kind::Safety, 0, &text);
                content.revision = Some(1 << 47);
                let template = [Piece::Field(0), Piece::Text(&text), Piece::Field(1)];
                let merged = Alert::merged(&content, &template, fields.as_slice(), layout);
                merged.unwrap().unwrap_or(Alert::new(content).unwrap())
            }));
            let spacing = match gap {
                1 => Spacing::NONE,
                _ => Spacing::of(Share::part(1, gap)),
            };
            let (mut packer, mut packed) = (Packer::new(device.clone(), layout), 0);
            packer.set_spacing(spacing);
            push!(packer, &alerts, members, &pair, &fields);
            while let Some(column) = packer.pack(0, rng) {
                packer.saved(
                    column.id,
                    packed * (gap - 1) + packed * u64::from(gap > 1),
                    0,
                );
                packed += 1;
            }
            let (mut writer, turn) = (
                Writer::new(device.clone(), layout),
                Turn {
                    lanes: 999,
                    start_ms: 0,
                    now_ms: 0,
                },
            );
            writer.set_spacing(spacing);
            push!(writer, &alerts, members, &pair, &fields);
            let bytes: usize = writer.queued().map(|it| it.3).sum();
            // Tags were not built. They would add two bytes to each record.
            let tagged = (bytes + 2 * members * alerts.len()).div_ceil(layout.payload_bytes());
            writer.fill(turn, rng);
            let (streamed, run) = (
                writer.ready(turn).count(),
                alerts[0].stream_bytes(1, layout, spacing),
            );
            println!(
                "{name}, lone run {run} B: packer {packed}, tags {tagged}, streams {streamed}"
            );
        }
    }
}
