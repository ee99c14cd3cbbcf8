//! The addresses that members' browsers use.

use std::str::FromStr;

use lantern_protocol::founding::address::{AddressError, check_web};
use lantern_protocol::{Directory, RelayId};

use crate::error::Error;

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
pub struct Address(Option<String>);

#[derive(Clone, Debug, PartialEq)]
pub struct RelayAddress(RelayId, Address);

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let address = (text != "off").then(|| check_web(text));
        address.transpose().map(Self)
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
