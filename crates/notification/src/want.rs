//! Why a light reader should fetch a column.

/// What a column's digest suggests that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// The member's tag is in this slot. A lone alert is in slot 0, and a match by chance in any.
    Record { slot: usize },
    /// Text for a record of her own that waits.
    Part(PartOdds),
    /// The tag of the voucher that her bundle on this page lacks. Two searches in five also meet one
    /// by chance, anywhere in the look-back, while the true one is nearly always near the bundle.
    Voucher { bundle_page: u64 },
    /// A cohort's tag, or text for a cohort's record. Any member of the cohort can forge the mark,
    /// and her own record follows, so it may be skipped.
    Cohort,
}

/// How likely a column is to hold a part of a message, the likeliest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PartOdds {
    /// A segment's header lies in the digest, and it has data. From format 2 on it always does.
    Sure,
    /// The header lies past the digest.
    Unknown,
    /// As `Unknown`, but records leave no room for more than a link, or the pointer is one that
    /// only chance would write.
    Remote,
}
