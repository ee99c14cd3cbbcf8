"""Record formats 1 to 3, which releases up to 0.5.0 wrote (docs/older-formats.md)."""
