//! Marked and passed-on alerts, as messages.

use lantern_protocol::OrganizerId;

use crate::{
    Alert, AlertId, Content, Credit, Error, Kind, Languages, MAX_OUTRANKED, MAX_TEXT_BYTES,
    Passing, Variant,
};

const ID: AlertId = AlertId(0xfedc_ba98_7654_3210);
const TEXT: &str = "The river is over its banks. Go to the school on the hill.";

fn content(text: &str, passing: Passing) -> Content {
    Content {
        revision: Some(1 << 45),
        passing,
        ..Content::new(ID, Kind::Safety, 1_800_000_000_000, text)
    }
}

fn message(content: &Content) -> Vec<u8> {
    Alert::new(content.clone()).unwrap().message().into()
}

fn credit() -> Passing {
    Passing::PassedOn(Credit::of(OrganizerId(300), AlertId(0xabcdef)).unwrap())
}

fn in_spanish(text: &str) -> Passing {
    Passing::Marked(Languages {
        field: "Language".into(),
        variants: vec![Variant {
            values: vec!["es".into(), String::new(), "Español".into()],
            text: text.into(),
        }],
    })
}

#[test]
fn a_mark_costs_nothing_and_a_credit_nine_bytes() {
    for text in [TEXT, "q7#", "a8f3k2m9x7q1z5w4b6n0c8v2j4h6g1d3s5"] {
        let plain = message(&content(text, Passing::Own)).len();
        for (passing, more) in [(Passing::Marked(Languages::default()), 0), (credit(), 9)] {
            let content = content(text, passing);
            assert_eq!(message(&content).len(), plain + more);
            assert_eq!(Content::decode(&message(&content), None), Some(content));
        }
    }
}

#[test]
fn corrections_keep_their_languages_or_their_credit() {
    for passing in [in_spanish("El río se ha desbordado."), credit()] {
        for outranked in [0, 2, MAX_OUTRANKED as u16 - 3] {
            let content = Content {
                corrects: Some(ID.version(1)),
                expires_ms: Some(1_800_000_060_000),
                outranks: (0..outranked).collect(),
                ..content(TEXT, passing.clone())
            };
            assert_eq!(Content::decode(&message(&content), None), Some(content));
        }
    }
}

#[test]
fn to_an_older_reader_a_credit_is_three_outranked_tags() {
    let (passed_on, own) = (content(TEXT, credit()), content(TEXT, Passing::Own));
    let mut listed = message(&Content {
        outranks: vec![0, 300, 0xcdef],
        ..own
    });
    listed[3..5].copy_from_slice(&ID.tag().to_be_bytes());
    assert_eq!(message(&passed_on), listed);
}

#[test]
fn no_message_is_both_marked_and_passed_on_or_marked_and_merged() {
    let mut both = message(&content("q7#", credit()));
    both[0] |= 5 << 4;
    assert_eq!(Content::decode(&both, None), None);
    let marked = message(&content(TEXT, Passing::Marked(Languages::default())));
    assert_eq!(Content::decode(&marked, Some(&[1, b'a'])), None);
}

#[test]
fn languages_that_are_cut_short_or_too_long_together_are_refused() {
    for joined in [
        &b"a\xffb"[..],
        b"a\xffb\xffc",
        b"a\xfe",
        b"a\xffb\xffc\xffd\xfe",
    ] {
        assert_eq!(Languages::split(joined), None);
    }
    let half = "x".repeat(MAX_TEXT_BYTES / 2);
    let refused = Alert::new(content(&half, in_spanish(&half)));
    assert!(matches!(refused, Err(Error::TextTooLong(_))));
}

/// After a deliberate change of format, run this with `REWRITE_VECTORS=1`.
#[test]
fn committed_vectors_are_current() {
    let correction = |passing| Content {
        corrects: Some(ID.version(1)),
        outranks: vec![1],
        ..content(TEXT, passing)
    };
    let examples = [
        content("q7#", Passing::Marked(Languages::default())),
        content(
            "a8f3k2m9x7q1z5w4b6n0c8v2",
            Passing::Marked(Languages::default()),
        ),
        content(TEXT, in_spanish("El río se ha desbordado.")),
        correction(in_spanish("Vaya a la escuela.")),
        content(TEXT, credit()),
        correction(credit()),
    ];
    let vector = |it| serde_json::json!({"message": hex::encode(message(&it)), "shown": it});
    let text = format!("{:#}\n", serde_json::json!(examples.map(vector)));
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/vectors-passing.json");
    if std::env::var_os("REWRITE_VECTORS").is_some() {
        std::fs::write(path, &text).unwrap();
    }
    assert_eq!(std::fs::read_to_string(path).unwrap(), text);
}
