//! `lantern member set`.

use std::str::FromStr;

use jiff::{Span, SpanRelativeTo};
use lantern_link::dial::Proxy;
use lantern_phone::{Kind, Phone, QuietHours};
use serde_json::{Value, json};

use crate::terminal::{answer, plain};

/// Each takes `off` too.
#[derive(clap::Args)]
pub struct Set {
    /// Kinds of alert that come silently unless they are urgent: vote, eviction, safety, or off.
    #[arg(long, value_name = "KINDS")]
    mute: Option<OrOff<Kinds>>,
    /// When only urgent alerts are announced, as in 22:00-07:00, or off.
    #[arg(long, value_name = "FROM-TO")]
    quiet_hours: Option<OrOff<QuietHours>>,
    /// Erase each alert this long after it came, as in 30d or 12h, or off.
    #[arg(long, value_name = "TIME")]
    delete_after: Option<OrOff<Milliseconds>>,
    /// Connect only through this SOCKS5 proxy, such as Tor's 127.0.0.1:9050, or off.
    #[arg(long, value_name = "HOST:PORT")]
    proxy: Option<OrOff<String>>,
}

#[derive(Clone)]
struct OrOff<T>(Option<T>);
#[derive(Clone)]
struct Kinds(Vec<Kind>);
#[derive(Clone)]
struct Milliseconds(u64);

impl Set {
    pub fn apply(self, phone: &mut Phone, json: bool) -> anyhow::Result<()> {
        phone.set_preferences(|set| {
            if let Some(OrOff(kinds)) = self.mute {
                set.muted = kinds.map_or(Vec::new(), |kinds| kinds.0);
            }
            if let Some(OrOff(hours)) = self.quiet_hours {
                set.quiet_hours = hours;
            }
            if let Some(OrOff(time)) = self.delete_after {
                set.keep_ms = time.map(|ms| ms.0);
            }
            if let Some(OrOff(proxy)) = self.proxy {
                set.proxy = proxy;
            }
        })?;
        if !json && phone.status().shared {
            eprintln!("These settings are for everyone who shares this phone.");
        }
        let set = phone.preferences();
        let proxy = set.proxy.as_deref().map(Proxy::from_str).transpose()?;
        let fields = json!({
            "muted": set.muted,
            "quiet_hours": set.quiet_hours.map(|hours| hours.to_string()),
            "delete_after_ms": set.keep_ms,
            "proxy": proxy.map(|proxy| proxy.to_string()),
        });
        answer(&fields, json, |fields| {
            let text = |value: &Value| plain(value.as_str().unwrap_or("off"));
            let muted: Vec<_> = set.muted.iter().map(|kind| text(&json!(kind))).collect();
            format!(
                "Muted: {}\nQuiet hours: {}\nDelete after: {}\nProxy: {}",
                if muted.is_empty() {
                    "off".into()
                } else {
                    muted.join(", ")
                },
                text(&fields["quiet_hours"]),
                set.keep_ms.map_or("off".into(), super::show::duration),
                text(&fields["proxy"]),
            )
        })
    }
}

impl<T: FromStr> FromStr for OrOff<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, T::Err> {
        (text != "off").then(|| text.parse()).transpose().map(Self)
    }
}

impl FromStr for Kinds {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let names = text.split(',').map(|name| name.trim().to_lowercase());
        serde_json::from_value(names.collect()).map(Self)
    }
}

impl FromStr for Milliseconds {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let span = text
            .parse::<Span>()
            .ok()
            .filter(|span| span.is_positive() && !text.contains(':'));
        let time = span.and_then(|it| it.to_duration(SpanRelativeTo::days_are_24_hours()).ok());
        let ms = time.map(|time| Self(time.as_millis() as u64));
        ms.ok_or("give a time in weeks, days, hours or minutes, as in 30d")
    }
}
