//! Times as people type them. Each is taken exactly as typed, or refused.

use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::fmt::temporal::Pieces;
use jiff::tz::{AmbiguousOffset, TimeZone};
use jiff::{Span, Timestamp, Zoned, civil};

const EXPECTED: &str =
    "expected a time such as \"2030-05-01 09:00\", with or without a zone, or a wait such as 2h";

/// A wait stays a wait, so that running a command again gives the same draft.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum When {
    At { unix_ms: u64 },
    In { wait_ms: u64 },
}

impl When {
    pub fn parse(text: &str) -> Result<Self> {
        let zone =
            || TimeZone::try_system().context("this machine's time zone is unknown; give one");
        read(text.trim(), Timestamp::now(), zone)
    }

    pub fn parse_unix_ms(text: &str) -> Result<u64> {
        let (unix_ms, _) = Self::split(Some(Self::parse(text)?));
        unix_ms.context("give a time, and not a wait")
    }

    /// As a time, or else as a wait.
    pub fn split(when: Option<Self>) -> (Option<u64>, Option<u64>) {
        match when {
            Some(Self::At { unix_ms }) => (Some(unix_ms), None),
            Some(Self::In { wait_ms }) => (None, Some(wait_ms)),
            None => (None, None),
        }
    }
}

fn read(text: &str, now: Timestamp, local: impl Fn() -> Result<TimeZone>) -> Result<When> {
    // A span may also be written 09:00:00, which people mean as a time of day.
    if !text.contains(':') {
        let Ok(wait) = text.parse::<Span>() else {
            ensure!(
                text.parse::<civil::Date>().is_err(),
                "give a time of day too"
            );
            bail!(EXPECTED);
        };
        ensure!(wait.is_positive(), "that time has passed");
        let wait = wait.to_duration(&now.to_zoned(TimeZone::UTC))?;
        let wait_ms = wait.as_millis().try_into()?;
        return Ok(When::In { wait_ms });
    }
    let named = text
        .rsplit_once(' ')
        .filter(|it| it.1 == "UTC" || it.1.contains('/'));
    let (text, named) = named.map_or((text, None), |(text, zone)| (text, Some(zone)));
    let text = &*with_whole_hour(text);
    let pieces = Pieces::parse(text).map_err(|_| match text.parse::<civil::Time>() {
        Ok(_) => anyhow!("give the date too, such as \"2030-05-01 {text}\""),
        Err(_) => anyhow!(EXPECTED),
    })?;
    let typed = pieces
        .date()
        .to_datetime(pieces.time().context("give a time of day too")?);
    let time = match (pieces.offset(), pieces.to_time_zone()?, named) {
        (Some(_), Some(_), None) => text.parse::<Zoned>()?.timestamp(),
        (Some(_), None, None) => text.parse()?,
        (None, Some(zone), None) => in_zone(typed, &zone)?,
        (None, None, Some(name)) => in_zone(typed, &TimeZone::get(name)?)?,
        (None, None, None) => in_zone(typed, &local()?)?,
        (.., Some(_)) => bail!("give one zone"),
    };
    let unix_ms = time
        .as_millisecond()
        .try_into()
        .context("that time has passed")?;
    Ok(When::At { unix_ms })
}

/// Writes 9:00 as 09:00.
fn with_whole_hour(text: &str) -> String {
    let (mut text, colon) = (text.to_owned(), text.find(':').unwrap_or(0));
    let hour = text[..colon]
        .trim_end_matches(|it: char| it.is_ascii_digit())
        .len();
    if hour + 1 == colon {
        text.insert(hour, '0');
    }
    text
}

fn in_zone(time: civil::DateTime, zone: &TimeZone) -> Result<Timestamp> {
    let shown = time.strftime("%Y-%m-%d %H:%M");
    match zone.to_ambiguous_timestamp(time).offset() {
        AmbiguousOffset::Unambiguous { offset } => Ok(offset.to_timestamp(time)?),
        AmbiguousOffset::Gap { .. } => bail!("the clocks go forward then, and skip {shown}"),
        AmbiguousOffset::Fold { before, after } => bail!(
            "the clocks go back then, so it comes twice; write \"{shown}{before}\" or \"{shown}{after}\""
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_london(text: &str) -> Result<When> {
        let london = || Ok(TimeZone::posix("GMT0BST,M3.5.0/1,M10.5.0")?);
        read(text, "2030-01-01T00:00Z".parse()?, london)
    }

    #[test]
    fn a_time_keeps_the_zone_that_was_typed() {
        for (typed, utc) in [
            ("2030-05-01 09:00", "2030-05-01T08:00Z"),
            ("2030-05-01T09:00:30Z", "2030-05-01T09:00:30Z"),
            ("2030-05-01 09:00 UTC", "2030-05-01T09:00Z"),
            ("2030-05-01 09:00+02:00", "2030-05-01T07:00Z"),
            ("2030-05-01 09:00[-04:00]", "2030-05-01T13:00Z"),
            ("2030-10-27 01:30+01", "2030-10-27T00:30Z"),
        ] {
            let unix_ms = utc.parse::<Timestamp>().unwrap().as_millisecond() as u64;
            assert_eq!(in_london(typed).unwrap(), When::At { unix_ms }, "{typed}");
        }
        let wait_ms = 26 * 3_600_000;
        assert_eq!(in_london("1d 2h").unwrap(), When::In { wait_ms });
    }

    #[test]
    fn what_could_mean_two_things_is_refused_with_the_reason() {
        for (typed, reason) in [
            ("09:00:00", "give the date"),
            ("09:00+02:00", "give the date"),
            ("2030-05-01", "time of day"),
            ("2030-03-31 01:30", "skip"),
            ("2030-10-27 01:30", "01:30+01\" or \"2030-10-27 01:30+00"),
            ("2030-05-01 09:00 EST", "expected"),
            ("2030-05-01 09:00 Nowhere/Land", "Nowhere/Land"),
            ("2030-05-01 09:00+02:00[-04:00]", "offset"),
            ("2h ago", "passed"),
        ] {
            let refusal = format!("{:#}", in_london(typed).unwrap_err());
            assert!(refusal.contains(reason), "{typed}: {refusal}");
        }
    }
}
