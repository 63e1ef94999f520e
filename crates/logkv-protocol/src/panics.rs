//! Separates a parser's panic from a broken invariant (journal/panics.md).
//!
//! A server's panic hook aborts the process before anything unwinds, so no task answers from state
//! that is half changed. The only exception is a panic inside [`contain_panic`].

use std::cell::Cell;
use std::panic::{UnwindSafe, catch_unwind};

use crate::{Error, Result};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `parse`, which must change no shared state, on the input called `input_name`. A panic becomes
/// `invalid_argument`, which no client repeats on another node.
pub fn contain_panic<T>(
    input_name: &str,
    parse: impl FnOnce() -> Result<T> + UnwindSafe,
) -> Result<T> {
    let was_contained = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(parse);
    IS_CONTAINED.set(was_contained);
    outcome.unwrap_or_else(|_| {
        Err(Error::invalid_argument(format!("{input_name} caused an internal error in its parser")))
    })
}

/// Returns whether the calling thread is inside [`contain_panic`].
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorCode;

    #[test]
    fn panic_is_contained_only_inside_the_parser() {
        let result = contain_panic("body", || {
            let error = contain_panic::<()>("time", || panic!("overflow")).unwrap_err();
            Ok((error.get_code(), is_panic_contained()))
        });
        assert_eq!(result, Ok((ErrorCode::InvalidArgument, true)));
        assert!(!is_panic_contained());
    }
}
