//! Keeps a client command from touching huge pages, which can take four times as long as its work.

use std::ffi::{CStr, c_char, c_int};

/// These keep huge pages for jemalloc's first metadata, which every allocation uses.
const LONG_RUNNING_COMMANDS: [&CStr; 4] = [c"compute", c"sequencer", c"bucket", c"bench"];

/// jemalloc touches three huge pages before `main`.
#[used]
#[allow(unsafe_code, reason = "glibc calls the functions in this section before any constructor")]
#[unsafe(link_section = ".preinit_array")]
static CONSTRUCTOR: extern "C" fn(c_int, *const *const c_char) = disable_early_huge_pages;

extern "C" fn disable_early_huge_pages(argument_count: c_int, arguments: *const *const c_char) {
    #[allow(unsafe_code, reason = "std::env::args allocates")]
    // SAFETY: glibc passes the arguments of `main`, which are `argument_count` C strings.
    let command = (argument_count > 1).then(|| unsafe { CStr::from_ptr(*arguments.add(1)) });
    if !command.is_some_and(|name| LONG_RUNNING_COMMANDS.contains(&name)) {
        crate::set_huge_pages(false);
    }
}
