//! Embeds the console again when a file is added to it, which the compiler alone does not detect.

fn main() {
    println!("cargo:rerun-if-changed=console");
}
