//! What each way of reading trusts and costs, and `lantern member agree`.

use lantern_phone::{Choice, Pace, PaceStatus};

use crate::terminal::time;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Way {
    /// At the light pace, read only your organizers' channels. It trusts a majority of your bucket's relays.
    LightReads,
    /// At the light pace, read every channel. It trusts nobody, and takes far more data.
    WholeReads,
    /// At the whole pace, read the whole bucket. It trusts nobody, and takes more data than light reads.
    WholePace,
}

impl From<Way> for Choice {
    fn from(way: Way) -> Self {
        match way {
            Way::LightReads => Self::LightReads,
            Way::WholeReads => Self::WholeReads,
            Way::WholePace => Self::WholePace,
        }
    }
}

/// Tells one who is joining what that agrees to, and how to refuse. The default pace needs no telling.
pub fn tell(status: &PaceStatus) {
    let others = [status.next, status.earlier, status.question]
        .into_iter()
        .flatten();
    let mut paces = others.chain([status.now]);
    if paces.clone().count() > 1 || status.now.light.is_some() {
        all(status).iter().for_each(|it| eprintln!("{it}"));
    }
    if paces.any(|it| it.choice == Some(Choice::LightReads)) {
        eprintln!(
            "To refuse light reads, run `lantern member agree whole-reads` before `lantern member run`."
        );
    }
}

/// With any question that is still open.
pub fn all(status: &PaceStatus) -> Vec<String> {
    let mut lines = agreed(status);
    lines.extend(status.question.as_ref().map(question));
    lines
}

/// What she has agreed to, now and for later.
pub fn agreed(status: &PaceStatus) -> Vec<String> {
    let later = (status.next.iter()).map(|it| {
        (
            format!("From {} this phone will read", time(it.from_ms)),
            it,
        )
    });
    let paces = [("This phone reads".into(), &status.now)]
        .into_iter()
        .chain(later)
        .chain((status.earlier.iter()).map(|it| {
            (
                "Of any pages from before the last change of pace, it reads".into(),
                it,
            )
        }));
    let describe = |(start, pace): (String, &Pace)| {
        Some(match pace.choice? {
            Choice::LightReads => format!(
                "{start} {}\n`lantern member agree whole-reads` trusts nobody, and takes {}.",
                light(pace)?,
                data(pace.whole_bytes_a_day)
            ),
            Choice::WholePace | Choice::WholeReads => format!("{start} {}", whole(pace)),
        })
    };
    paces.filter_map(describe).collect()
}

pub fn question(pace: &Pace) -> String {
    let from = time(pace.from_ms);
    let news = match pace.has_begun {
        true if pace.has_ended => "UNDECIDED: some earlier pages need your word on how to read them. Their alerts wait at the relays until you answer. Later ones come as usual.".into(),
        true if pace.from_ms == 0 => "UNDECIDED: this phone needs your word on how to read. Alerts wait at the relays until you answer.".into(),
        true => format!(
            "UNDECIDED: the way that this phone must read changed at {from}. Alerts since then wait at the relays until you answer."
        ),
        false => format!(
            "PLEASE ANSWER: the way that this phone must read changes at {from}. From then on, alerts wait at the relays until you do."
        ),
    };
    let news = match pace.behind_cache {
        true => {
            news + " A cache cannot serve light reads. Run without `--cache`, or agree to whole reads."
        }
        false => news,
    };
    let answer = |way, what| format!("\n  `lantern member agree {way}` reads {what}");
    match light(pace) {
        Some(light) => news + &answer("light-reads", light) + &answer("whole-reads", whole(pace)),
        None => news + &answer("whole-pace", whole(pace)),
    }
}

fn light(pace: &Pace) -> Option<String> {
    let light = pace.light?;
    Some(format!(
        "only your organizers' channels, on {}. {} of the federation's {} relays hold your bucket. \
         If {} of those act together, they learn which organizers your address follows.",
        data(light.bytes_a_day),
        light.replicas,
        light.relays,
        light.colluders
    ))
}

fn whole(pace: &Pace) -> String {
    let data = data(pace.whole_bytes_a_day);
    format!("the whole bucket, on {data}. That trusts nobody.")
}

fn data(bytes_a_day: u64) -> String {
    match bytes_a_day as f64 / 1e6 {
        mb if mb < 1000.0 => format!("about {mb:.1} MB a day"),
        mb => format!("about {:.1} GB a day", mb / 1000.0),
    }
}
