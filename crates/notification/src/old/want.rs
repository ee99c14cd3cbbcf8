//! Why a light reader should fetch a column.

/// What a column's digest suggests that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// The member's own tag. It is `likely` in slot 0, where a lone alert is. Most matches by chance are
    /// in other slots, or in a bundle's polynomial.
    Record { likely: bool },
    /// The voucher or the text that her bundle or record on `from_page` lacks. Such marks also match by
    /// chance, anywhere in the look-back, while the true one is usually near.
    Linked { from_page: u64 },
    /// In format 1, text for a record of her own that waits.
    Part(PartOdds),
    /// A cohort's tag, or text for a cohort's record. Any member of the cohort can forge the mark,
    /// and her own record follows, so it may be skipped. `likely` is false for a tag past slot 0, where
    /// most matches by chance are and few cohorts' records.
    Cohort { likely: bool },
}

/// How likely a column is to hold a part of a message, the likeliest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PartOdds {
    /// A segment's header lies in the digest, and it has data.
    Sure,
    /// The header lies past the digest.
    Unknown,
    /// As `Unknown`, but records leave no room for more than a link, or the pointer is one that
    /// only chance would write.
    Remote,
}
