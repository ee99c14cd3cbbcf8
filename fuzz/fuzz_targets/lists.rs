//! A list's columns, with its records, its merged fields and the rest of its text. The input edits them and then
//! publishes them in any order, any number of times.
#![no_main]

use std::sync::{Arc, LazyLock};

use ed25519_dalek::SigningKey;
use lantern_notification::*;
use lantern_protocol::{RecordFormat, Share};
use rand::SeedableRng;

const MEMBERS: u8 = 40;

static DEVICE: LazyLock<Arc<SigningKey>> =
    LazyLock::new(|| Arc::new(SigningKey::from_bytes(&[2; 32])));
static PAIRS: LazyLock<Vec<(MemberKey, Pair)>> = LazyLock::new(|| {
    let enrol = |n| {
        let key = MemberKey::from_seed([n; 32]);
        let pair = Pair::from_shared_secret(&[n; 32], key.public(), &DEVICE.verifying_key(), 0);
        (key, pair)
    };
    (0..MEMBERS).map(enrol).collect()
});

/// Returns the columns, and what `reader` was sent.
fn write(
    layout: Layout,
    (count, words, merges, gap): List,
    reader: usize,
) -> (Vec<Vec<u8>>, Content) {
    let mut content = Content {
        id: AlertId(1),
        kind: Kind::Vote,
        urgent: false,
        notice: None,
        standing: None,
        passing: Default::default(),
        outranks: Vec::new(),
        revision: None,
        sent_ms: 0,
        expires_ms: None,
        corrects: None,
        text: (0..=words).map(|word| format!("{word} ")).collect(),
    };
    let mut writer = Writer::new(DEVICE.clone(), layout);
    writer.set_spacing(Spacing::of(Share::part(1, u64::from(gap) + 1)));
    let members = (0..).zip(&PAIRS[..=usize::from(count % MEMBERS)]);
    if merges {
        let fields = Vec::from_iter((0..MEMBERS).map(|n| Fields::new(&[format!("Q{n}")]).unwrap()));
        let template = [Piece::Text(&content.text), Piece::Field(0)];
        let alert = Alert::merged(&content, &template, &fields, layout);
        let members = members.map(|(n, (_, pair))| (n, pair, &fields[n as usize]));
        writer.push_merged(&alert.unwrap().unwrap(), Priority::Bulk, members);
        content.text += &format!("Q{reader}");
    } else {
        let members = members.map(|(n, (_, pair))| (n, pair));
        writer.push(
            &Alert::new(content.clone()).unwrap(),
            Priority::Bulk,
            members,
        );
    }
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    (writer.write_page(999, 0, 0, &mut rng).0, content)
}

/// Its members, the words of its text, whether that is merged, and the pages between turns.
type List = (u8, u8, bool, u8);
/// Which column to publish, whether it starts a page, and bytes to XOR over it at these places.
type Published = (u8, bool, Vec<(u8, u8)>);

libfuzzer_sys::fuzz_target!(|input: (u8, List, u8, Vec<Published>)| {
    let (width, list, reader, published) = input;
    let layout = Layout {
        format: RecordFormat::Revised,
        column_bytes: [204, 160, 256][usize::from(width % 3)],
    };
    let reader = usize::from(reader % MEMBERS);
    let is_ahead = width >= 128;
    let (columns, sent) = write(layout, list, reader);
    let edited = |(nth, _, edits): &Published| {
        let mut column = columns[usize::from(*nth) % columns.len()].clone();
        for (at, mask) in edits {
            column[usize::from(*at) % layout.column_bytes] ^= mask;
        }
        column
    };
    let ((member, pair), mut earlier) = (&PAIRS[reader], Vec::new());
    let mut contact = Contact::new(pair.clone());
    for (number, page) in (0..).zip(published.chunk_by(|_, next| !next.1)) {
        let bytes = Vec::from_iter(page.iter().flat_map(edited));
        let page = Columns::new(
            if is_ahead {
                9999 - number % 9999
            } else {
                number
            },
            0,
            layout,
            bytes.into(),
        );
        let scan = |it: &mut Contact| it.scan(member, &DEVICE.verifying_key(), &page, &earlier);
        for verified in if is_ahead {
            contact.ahead(scan)
        } else {
            scan(&mut contact)
        } {
            assert!(reader <= usize::from(list.0 % MEMBERS), "shown unasked");
            assert_eq!(*verified.content(), sent);
        }
        earlier.push(page);
    }
});
