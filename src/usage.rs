//! The rules for every command line: no value is empty by accident, and no option is ignored.
//!
//! clap's `conflicts_with` treats a variable like an option. A variable is set for many commands, so
//! it may go unused; an option that was typed for this command may not.

use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};

/// By command, the arguments that may be empty: values, and the bounds of reads. Any other empty
/// argument is probably an unset shell variable.
const EMPTY_ARGUMENTS: &[(&str, &[&str])] = &[
    ("put", &["value"]),
    ("txn", &["put", "if_unchanged"]),
    ("scan", &["prefix", "positional_prefix", "start_after", "end_before", "delimiter", "cursor"]),
    ("diff", &["prefix", "positional_prefix", "cursor"]),
    ("aggregate", &["prefix", "positional_prefix", "sum"]),
    ("watch", &["prefix", "positional_prefix"]),
    ("history", &["prefix", "positional_prefix"]),
    ("export", &["prefix"]),
    ("audit", &["prefix"]),
];

/// In `commands`, the options that `is_unused` selects have no effect once all of `overriding_ids`
/// are set.
struct Override {
    /// Empty for every command that has these arguments.
    commands: &'static [&'static str],
    overriding_ids: &'static [&'static str],
    is_unused: fn(&str) -> bool,
}

const MAINTENANCE_COMMANDS: &[&str] = &["verify", "rebuild-index", "backup", "promote"];

const OVERRIDES: &[Override] = &[
    Override {
        commands: &[],
        overriding_ids: &["endpoint", "token"],
        is_unused: |id| id == "cluster",
    },
    Override {
        commands: &["create"],
        overriding_ids: &["all_tenants"],
        is_unused: |id| id == "tenant",
    },
    Override { commands: &["limits"], overriding_ids: &["name"], is_unused: |id| id == "tenant" },
    Override {
        commands: MAINTENANCE_COMMANDS,
        overriding_ids: &["data_dir"],
        is_unused: |id| matches!(id, "bucket_url" | "cluster"),
    },
    Override {
        commands: MAINTENANCE_COMMANDS,
        overriding_ids: &["bucket_url"],
        is_unused: |id| id == "cluster",
    },
    Override {
        commands: &["verify", "backup", "promote"],
        overriding_ids: &[],
        is_unused: |id| id.starts_with("tls_"),
    },
    Override {
        commands: &["bench"],
        overriding_ids: &["merge"],
        is_unused: |id| !matches!(id, "merge" | "measurement" | "json"),
    },
    Override {
        commands: &["bench"],
        overriding_ids: &["trace"],
        is_unused: |id| id == "value_size",
    },
];

/// Checks the arguments of `command` and of its selected subcommands.
pub fn validate_matches(command: &mut Command, matches: &ArgMatches) -> Result<(), clap::Error> {
    if let Some((name, matches)) = matches.subcommand()
        && let Some(subcommand) = command.find_subcommand_mut(name)
    {
        validate_matches(subcommand, matches)?;
    }
    let message = command.get_arguments().find_map(|argument| {
        describe_empty_value(command, matches, argument)
            .or_else(|| describe_unused_option(command, matches, argument))
            .or_else(|| describe_unconfined_tenant(command, matches, argument))
    });
    message.map_or(Ok(()), |message| Err(command.error(ErrorKind::ValueValidation, message)))
}

fn describe_empty_value(command: &Command, matches: &ArgMatches, argument: &Arg) -> Option<String> {
    let (command_name, id) = (command.get_name(), argument.get_id().as_str());
    matches.get_raw(id)?.find(|value| value.is_empty())?;
    if EMPTY_ARGUMENTS.iter().any(|(name, ids)| *name == command_name && ids.contains(&id)) {
        return None;
    }
    let remedy = match (command_name, id) {
        ("delete" | "restore", "prefix") => "--all-keys selects the whole tenant",
        ("create", "prefix") => "omit it for a token that covers the whole tenant",
        _ => "expected a value",
    };
    Some(format!("{} is empty; {remedy}", describe_source(matches, argument)?))
}

fn describe_unused_option(command: &Command, matches: &ArgMatches, option: &Arg) -> Option<String> {
    let (command_name, id) = (command.get_name(), option.get_id().as_str());
    matches.value_source(id).filter(|source| *source == ValueSource::CommandLine)?;
    let describe_id = |id: &&str| {
        describe_source(matches, command.get_arguments().find(|argument| argument.get_id() == id)?)
    };
    let sources: Vec<String> = OVERRIDES
        .iter()
        .filter(|rule| rule.commands.is_empty() || rule.commands.contains(&command_name))
        .filter(|rule| (rule.is_unused)(id))
        .find_map(|rule| rule.overriding_ids.iter().map(describe_id).collect())?;
    let cause = match sources.is_empty() {
        true => format!("on {command_name}"),
        false => format!("together with {}", sources.join(" and ")),
    };
    Some(format!("{} has no effect {cause}", describe_source(matches, option)?))
}

/// An operator's token covers the whole store, which a user who types `--tenant` does not expect.
fn describe_unconfined_tenant(
    command: &Command,
    matches: &ArgMatches,
    option: &Arg,
) -> Option<String> {
    let is_refused = command.get_name() == "create"
        && option.get_id() == "tenant"
        && is_option_typed(matches, "tenant")
        && matches.get_raw("scope")?.any(|scope| scope.eq_ignore_ascii_case("admin"));
    is_refused.then(|| {
        "--tenant has no effect together with --scope admin, which covers the whole store".into()
    })
}

/// Returns whether the command line, and not only a variable, sets the option `id` of the innermost subcommand.
pub fn is_option_typed(matches: &ArgMatches, id: &str) -> bool {
    match matches.subcommand() {
        Some((_, matches)) => is_option_typed(matches, id),
        None => matches.value_source(id) == Some(ValueSource::CommandLine),
    }
}

/// Returns the option or the variable with which the user set `argument`, if any.
fn describe_source(matches: &ArgMatches, argument: &Arg) -> Option<String> {
    match (matches.value_source(argument.get_id().as_str())?, argument.get_long()) {
        (ValueSource::DefaultValue, _) => None,
        (ValueSource::EnvVariable, _) => Some(argument.get_env()?.display().to_string()),
        (_, Some(name)) => Some(format!("--{name}")),
        (_, None) => Some(argument.get_value_names()?.first()?.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    /// Returns the message of the usage error, if there is one.
    fn find_error(mut command: Command, words: &[&str]) -> Option<String> {
        let result = command.try_get_matches_from_mut(["logkv"].iter().chain(words));
        let result = result.and_then(|matches| validate_matches(&mut command, &matches));
        result.err().map(|error| error.to_string())
    }

    fn list_commands(command: &Command) -> Vec<&Command> {
        command.get_subcommands().flat_map(list_commands).chain([command]).collect()
    }

    #[test]
    fn only_values_and_the_bounds_of_reads_may_be_empty() {
        let (root, mut accepted) = (crate::Arguments::command(), Vec::new());
        for command in list_commands(&root) {
            for argument in command.get_arguments().filter(|a| a.get_action().takes_values()) {
                // Without its relations, so that no other argument can be the cause of an error.
                let isolated = Arg::new(argument.get_id().clone()).long("option");
                let isolated = isolated.value_parser(argument.get_value_parser().clone());
                let name: &str = command.get_name().to_owned().leak();
                if find_error(Command::new(name).arg(isolated), &["--option", ""]).is_none() {
                    accepted.push((name, argument.get_id().as_str()));
                }
            }
        }
        let pairs =
            EMPTY_ARGUMENTS.iter().flat_map(|(name, ids)| ids.iter().map(|id| (*name, *id)));
        let mut expected: Vec<_> = pairs.collect();
        accepted.sort_unstable();
        expected.sort_unstable();
        assert_eq!(accepted, expected);
    }

    #[test]
    fn overridden_option_is_refused() {
        for (valid_line, option) in [
            ("get k --endpoint e --token t", "--cluster c"),
            ("token --endpoint e --token t revoke", "--cluster c"),
            ("tenant limits a", "--tenant b"),
            ("verify --data-dir d", "--bucket-url s3://b"),
            ("rebuild-index --data-dir d", "--cluster c"),
            ("rebuild-index --bucket-url s3://b", "--cluster c"),
            ("verify", "--tls-certificate c --tls-key k"),
            ("bench --json --merge m", "--multiple 2"),
            ("bench --trace t", "--value-size 1"),
        ] {
            let find_line_error = |line: &str| {
                find_error(crate::Arguments::command(), &line.split(' ').collect::<Vec<_>>())
            };
            assert_eq!(find_line_error(valid_line), None);
            let message = find_line_error(&format!("{valid_line} {option}")).unwrap_or_default();
            let expected = format!("{} has no effect", option.split(' ').next().unwrap());
            assert!(message.contains(&expected), "{valid_line} {option}: {message}");
        }
    }
}
