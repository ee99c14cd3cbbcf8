//! Reading whole pages from any relay's feed: the newest first, and then each new one.
//!
//! | Part | Asks | When |
//! | --- | --- | --- |
//! | [`feeds`] | Any relay, for new pages and the recent backlog | Always |
//! | [`super::watch`] | A majority of the replicas, whether there is a newer page | One is 4 s overdue, and they have not [vouched](super::vouched) that there is none |
//! | [`lookout`] | A relay that answers, whether there is a newer directory | The replicas have not explained that, or it has lasted a minute |

mod feed;
mod feeds;
mod lookout;
mod rush;
mod source;
mod timeouts;

pub(super) use source::{News, Prospect, Whole};
