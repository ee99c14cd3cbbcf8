//! What a version at the light pace must keep to, whichever command made it.

use lantern_protocol::founding::placement;
use lantern_protocol::{CHANNEL_MEMBERS, Directory};

use crate::doubt::Doubt;
use crate::error::Error;

/// With one share, a relay would be told a phone's channels.
const LEAST_SHARES: usize = 2;

/// Turns to the light pace, with a layout for the organizers as they are listed.
pub fn lay_out(directory: &mut Directory, page_rounds: u16) -> Result<(), Error> {
    let too_many = Error::TooManyChannels(directory.settings.most_columns());
    (directory.lay_out(page_rounds, CHANNEL_MEMBERS)).or(Err(too_many))
}

/// Refuses settings that cannot go with the light pace.
pub fn check_settings(directory: &Directory) -> Result<(), Error> {
    match directory.settings.budget {
        Some(_) => Err(Error::BudgetAtLight),
        None => Ok(()),
    }
}

/// Refuses a version that could not work. Any at the whole pace passes.
pub fn check(next: &Directory) -> Result<(), Error> {
    if next.layout.is_none() {
        return Ok(());
    }
    check_settings(next)?;
    let most = next.settings.most_columns();
    if usize::from(next.settings.pace) > most {
        Err(Error::TooManyChannels(most))
    } else if next.fewest_colluders() < LEAST_SHARES {
        Err(Error::OneShare)
    } else {
        Ok(())
    }
}

/// Refuses a version from which a rebalance would end with too few shares, unless `promised` would too.
pub fn check_stayers(promised: Option<&Directory>, next: &Directory) -> Result<(), Error> {
    let falls_short = |it: &Directory| colluders(it).is_some_and(|[_, later]| later < LEAST_SHARES);
    match falls_short(next) && !promised.is_some_and(falls_short) {
        true => Err(Error::OneShare),
        false => Ok(()),
    }
}

/// Asks if `next` lets fewer relays learn whom a phone follows than its member was `promised`.
pub fn fewer_colluders(promised: &Directory, next: &Directory) -> Option<Doubt> {
    let each = (next.settings.all_shards()).map(|it| (promised.colluders(it), next.colluders(it)));
    let fewest = colluders(promised)?.into_iter().zip(colluders(next)?);
    let (was, is) = fewest.rev().chain(each).find(|(was, is)| is < was)?;
    Some(Doubt::FewerColluders { was, is })
}

/// At the light pace, how many relays must collude now, and the fewest until a rebalance has ended.
fn colluders(directory: &Directory) -> Option<[usize; 2]> {
    directory.layout.as_ref()?;
    let now = directory.fewest_colluders();
    Some([now, now.min(placement::wanted_colluders(directory))])
}
