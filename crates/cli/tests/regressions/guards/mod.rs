//! What a stranger can take from a process, and what a fault can take from the privacy budget.

mod ledger;
