//! The ways in which a phone can read.

use std::time::Duration;

/// How a phone reads.
#[derive(Clone, Debug, Default)]
pub struct Options {
    pub reads: Reads,
    /// Read from this HTTP cache instead of the relays, as `http[s]://HOST[:PORT][/PATH]`.
    pub cache: Option<String>,
}

/// How a phone gets its bucket's pages. Where it subscribes, all that counts is whether it dozes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reads {
    /// One long response that carries each page as it is published.
    #[default]
    Stream,
    /// One request for each page, which any HTTP cache can answer.
    Poll,
    /// Disconnected between wake-ups. They come from [`crate::Control::push`], and from a simulated
    /// push that reaches the whole bucket at every multiple of `every`.
    Doze { every: Duration },
    /// By subscription. At the whole pace it reads nothing until the member has agreed to read that whole.
    Light(Light),
}

/// When light reads are made. By default, as pages come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Light {
    every: Option<Duration>,
}

impl Reads {
    /// The time between a dozing phone's wake-ups.
    pub fn dozes_for(self) -> Option<Duration> {
        match self {
            Self::Stream | Self::Poll => None,
            Self::Doze { every } => Some(every),
            Self::Light(light) => light.every,
        }
    }

    /// How long the phone goes without reading on purpose.
    pub(crate) fn pause(self) -> Duration {
        self.dozes_for().unwrap_or_default()
    }
}

impl Light {
    /// At each wake-up, as with [`Reads::Doze`].
    pub fn dozing(every: Duration) -> Self {
        Self { every: Some(every) }
    }
}
