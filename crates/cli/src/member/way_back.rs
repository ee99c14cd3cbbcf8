//! How reply codes and leave codes reach the organizer, and what the member is told of that.

use lantern_phone::{Choice, Phone, PostingState, Wishes};

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct WayBack {
    /// Post nothing, and carry the code to the organizer yourself. The phone remembers this.
    #[arg(long)]
    by_hand: bool,
    /// Post codes through the relays again, after `--by-hand`.
    #[arg(long)]
    by_relay: bool,
}

impl WayBack {
    pub fn and(&self, reads: Option<Choice>) -> Wishes {
        let by_hand = (self.by_hand || self.by_relay).then_some(self.by_hand);
        Wishes { by_hand, reads }
    }
}

/// Posts what is due, and returns how each of these codes stands. `None` goes by hand.
pub fn post(
    phone: &mut Phone,
    codes: impl IntoIterator<Item = String>,
) -> Vec<Option<PostingState>> {
    // The codes are stored, and must be printed whatever happens here.
    if let Err(error) = phone.post() {
        eprintln!("Posting failed: {error}");
    }
    let postings = phone.postings();
    let state = |code| Some(postings.iter().find(|it| it.code == code)?.state);
    codes.into_iter().map(state).collect()
}

pub fn advice(state: Option<PostingState>) -> &'static str {
    match state {
        None => "Nothing was sent. Give the organizer this code:",
        Some(PostingState::Posted) => {
            "Relays hold your code for the organizer, so you need not carry it. If she has not had it in a week, give it to her:"
        }
        Some(PostingState::Waiting) => {
            "Too few relays could be reached yet. `lantern member run` keeps trying, or you can give the organizer this code:"
        }
        Some(PostingState::Refused) => {
            "The relays would not take your code. Give it to the organizer:"
        }
    }
}
