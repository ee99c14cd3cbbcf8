//! The addresses that members' browsers use.

use std::str::FromStr;

use lantern_protocol::founding::address::{AddressError, check_web};
use lantern_protocol::{Directory, RelayId};

use crate::error::Error;

/// Other protocols' ports, to which browsers refuse to connect.
const BLOCKED_PORTS: &[u16] = &[
    1, 7, 9, 11, 13, 15, 17, 19, 20, 21, 22, 23, 25, 37, 42, 43, 53, 69, 77, 79, 87, 95, 101, 102,
    103, 104, 109, 110, 111, 113, 115, 117, 119, 123, 135, 137, 139, 143, 161, 179, 389, 427, 465,
    512, 513, 514, 515, 526, 530, 531, 532, 540, 548, 554, 556, 563, 587, 601, 636, 989, 990, 993,
    995, 1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668,
    6669, 6679, 6697, 10080,
];

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Unusable {
    #[error(transparent)]
    Malformed(#[from] AddressError),
    #[error("browsers refuse to connect to port {0}; choose another, such as 443 or 8443")]
    Port(u16),
    #[error("give the address of the folder, without the page's name")]
    Page,
}

#[derive(Clone, Debug, clap::Args, Default, PartialEq)]
pub struct Web {
    /// Where the federation serves the member's app, or `off`. Invitations become links to it.
    #[arg(long, value_name = "URL")]
    pub app_address: Option<Address>,
    /// Where browsers reach one relay, or ID=off. It may be given many times.
    #[arg(long, value_name = "ID=URL")]
    pub web_address: Vec<RelayAddress>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Address(pub(super) Option<String>);

#[derive(Clone, Debug, PartialEq)]
pub struct RelayAddress(RelayId, Address);

impl FromStr for Address {
    type Err = Unusable;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "off" {
            return Ok(Self(None));
        }
        let address = check_web(text)?;
        let folder = format!("{address}/");
        match BLOCKED_PORTS
            .iter()
            .find(|it| folder.contains(&format!(":{it}/")))
        {
            Some(port) => Err(Unusable::Port(*port)),
            None if address.ends_with(".html") => Err(Unusable::Page),
            None => Ok(Self(Some(address))),
        }
    }
}

impl FromStr for RelayAddress {
    type Err = Box<dyn std::error::Error + Send + Sync>;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = (text.split_once('=')).and_then(|(id, url)| Some((id.parse().ok()?, url)));
        let (relay, url) =
            parts.ok_or("give a relay's id and its address, as in 3=https://relay.example.org")?;
        Ok(Self(relay, url.parse()?))
    }
}

impl Web {
    pub(crate) fn apply(&self, directory: &mut Directory) -> Result<(), Error> {
        if let Some(Address(address)) = &self.app_address {
            directory.app_address.clone_from(address);
        }
        for RelayAddress(id, Address(address)) in &self.web_address {
            let relay = directory.relays.iter_mut().find(|relay| relay.id == *id);
            (relay.ok_or(Error::NoSuchId)?.web_address).clone_from(address);
        }
        Ok(())
    }
}

#[test]
fn an_address_that_no_browser_can_use_is_refused() {
    for (text, refusal) in [
        ("https://example.org:6000", Some(Unusable::Port(6000))),
        ("https://example.org:010080/a", Some(Unusable::Port(10080))),
        ("https://example.org/index.html", Some(Unusable::Page)),
        ("https://[2001:db8::25]/25", None),
        ("https://example.org:16000", None),
    ] {
        assert_eq!(text.parse::<Address>().err(), refusal, "{text}");
    }
}
