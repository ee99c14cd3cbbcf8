//! Asking before a change that looks like a slip.

use std::io::IsTerminal;

use anyhow::{Result, bail, ensure};
use lantern_federation::Doubt;

use crate::terminal;

#[derive(clap::Args)]
pub struct Confirm {
    /// Go on without asking, where the change looks like a slip.
    #[arg(long)]
    pub(super) yes: bool,
}

impl Confirm {
    /// Goes on only if the administrator says so, at the terminal or with `--yes`.
    pub fn despite(&self, doubts: &[Doubt]) -> Result<()> {
        if self.yes || doubts.is_empty() {
            return Ok(());
        }
        let doubts = Vec::from_iter(doubts.iter().map(|it| terminal::plain(&it.to_string())));
        if !std::io::stdin().is_terminal() {
            bail!("{}; if you mean it, pass --yes", doubts.join("; also, "));
        }
        let mut answer = String::new();
        eprintln!("Careful: {}. Go on? [y/N]", doubts.join(".\nCareful: "));
        std::io::stdin().read_line(&mut answer)?;
        let agreed = ["y", "yes"].contains(&answer.trim().to_lowercase().as_str());
        ensure!(agreed, "nothing was done");
        Ok(())
    }
}
