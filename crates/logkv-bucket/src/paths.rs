//! The mapping between object keys and relative file paths.
//!
//! `log/1/2` is stored as `log/1/2.object`. Every key has its own path below the root:
//!
//! - Components are percent-encoded, dots included, so none is `..` or looks like an object's file.
//! - An empty component is `%`.
//! - A component that is too long for a file name continues below directories that end with `+`.

const FILE_SUFFIX: &str = ".object";
const MAX_NAME_BYTES: usize = 240;

/// Returns the relative path of the file that holds `key`.
pub(crate) fn encode_key(key: &str) -> String {
    key.split('/').map(encode_component).collect::<Vec<_>>().join("/") + FILE_SUFFIX
}

/// Returns the key whose file is `path`, if there is one.
pub(crate) fn decode_path(path: &str) -> Option<String> {
    let joined = path.strip_suffix(FILE_SUFFIX)?.replace("+/", "");
    let components: Vec<_> =
        joined.split('/').map(|name| if name == "%" { "" } else { name }).collect();
    let key = urlencoding::decode(&components.join("/")).ok()?.into_owned();
    (encode_key(&key) == path).then_some(key)
}

fn encode_component(component: &str) -> String {
    if component.is_empty() {
        return "%".into();
    }
    let encoded = urlencoding::encode(component).replace('.', "%2E");
    let names = encoded.as_bytes().chunks(MAX_NAME_BYTES).map(String::from_utf8_lossy);
    names.collect::<Vec<_>>().join("+/")
}
