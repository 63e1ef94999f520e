//! Runs the scenarios in this directory's text files, whose commands [`Scenario::run_command`] defines.
//!
//! Each runs with 2 and with 3 replicas unless it says otherwise, and with several seeds. Sizes are in MB,
//! and times in seconds.

mod model;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_log::shard::ShardId;

use self::model::{Host, Model, Shard};
use crate::roster::Roster;

const SEED_COUNT: u64 = 5;

struct Scenario {
    model: Model,
    /// The hosts at the last `mark`.
    marked_hosts: BTreeMap<String, Host>,
}

fn parse_number(text: &str) -> f64 {
    text.parse().unwrap_or_else(|_| panic!("{text:?} is not a number"))
}

fn parse_bytes(text: &str) -> u64 {
    (parse_number(text) * 1e6) as u64
}

fn parse_seconds(text: &str) -> Duration {
    Duration::from_secs_f64(parse_number(text))
}

/// Expands `ab1-2` to `a1 b1 a2 b2`.
fn expand_urls(patterns: &[&str]) -> Vec<String> {
    let mut urls = Vec::new();
    for pattern in patterns {
        let (zones, range) = pattern.split_at(pattern.find(char::is_numeric).unwrap());
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        for number in parse_number(first) as u64..=parse_number(last) as u64 {
            urls.extend(zones.chars().map(|zone| format!("{zone}{number}")));
        }
    }
    urls
}

impl Scenario {
    fn run_command(&mut self, words: &[&str]) {
        let model = &mut self.model;
        match *words {
            // Their sizes differ by up to 20% from the given one.
            ["shards", count, "of", size] => (0..parse_number(count) as u64).for_each(|_| {
                let size_bytes = parse_bytes(size) / 100 * (80 + model.draw_number() % 41);
                model.add_shard(Shard { size_bytes, ..Shard::default() })
            }),
            ["shard", id, field, value] => {
                let shard = model.shards.get_mut(&ShardId(parse_number(id) as u64)).unwrap();
                match field {
                    "size" => shard.size_bytes = parse_bytes(value),
                    "reads" => shard.requests_per_s = parse_number(value) as u64,
                    "disk-reads" => shard.disk_reads_per_s = parse_number(value) as u64,
                    _ => panic!("unknown field {field}"),
                }
            }
            ["link", rate] => model.link_bytes_per_s = parse_bytes(rate),
            // That of the hosts that start later.
            ["disk", size] => model.capacity_bytes = parse_bytes(size),
            ["busy", percent, ref patterns @ ..] => (expand_urls(patterns).iter())
                .for_each(|url| model.get_host(url).busy_percent = parse_number(percent) as u8),
            ["move-disk", source, target] => {
                model.get_host(target).disk = std::mem::take(&mut model.get_host(source).disk)
            }
            ["split"] => model.split_first_shard(),
            ["fail-over"] => model.replace_sequencer(model.placement.nodes.roster.clone()),
            ["restart-sequencers"] => model.replace_sequencer(Roster::default()),
            ["pause-sequencer", duration] => model.advance_clock(parse_seconds(duration)),
            ["wait", duration] => model.run_for(parse_seconds(duration)),
            ["settle"] => model.run_until_stable(),
            ["mark"] => (self.marked_hosts, model.downloaded_bytes) = (model.hosts.clone(), 0),
            ["expect", "obstacle", url, ref text @ ..] => {
                let obstacle = model.placement.drains.get_status(url).unwrap().obstacle();
                assert!(obstacle.contains(&text.join(" ")), "the obstacle is {obstacle:?}");
            }
            ["expect", "problem", ref text @ ..] => {
                assert_eq!(
                    model.placement.nodes.roster.describe_problem().unwrap_or("none".into()),
                    text.join(" ")
                )
            }
            ["expect", "replacement", url, expected] => {
                let loss = &model.placement.nodes.roster.losses[url];
                assert_eq!(loss.replacement_url.as_deref().unwrap_or("none"), expected);
            }
            ["expect", ref quantity @ .., operator, limit] => {
                let limit = limit.replace("replicas", &model.config.replica_count.to_string());
                let (limit, values) = (parse_number(&limit), self.measure_quantity(quantity));
                let is_expected = |value: &f64| match operator {
                    "<=" => *value <= limit,
                    ">=" => *value >= limit,
                    "=" => *value == limit,
                    _ => panic!("unknown operator {operator}"),
                };
                assert!(!values.is_empty() && values.iter().all(is_expected), "found {values:?}");
            }
            [action, ref patterns @ ..] => {
                assert!(!patterns.is_empty(), "unknown command {action}");
                expand_urls(patterns).iter().for_each(|url| self.run_host_action(action, url))
            }
            [] => {}
        }
    }

    fn run_host_action(&mut self, action: &str, url: &str) {
        let model = &mut self.model;
        let host = model.get_host(url);
        match action {
            "start" => model.start_process(url),
            "kill" => model.end_process(url),
            "stop" => host.is_stopping = host.process.is_some(),
            "restart" => {
                (host.is_stopping, host.restart_delay) =
                    (host.process.is_some(), Some(parse_seconds("3")))
            }
            "erase" => {
                host.disk.clear();
                self.marked_hosts.remove(url);
            }
            "cut" => {
                host.is_cut_off = true;
                model.disconnect_host(url);
            }
            "cut-bucket" => host.lacks_bucket = true,
            "heal" => (host.is_cut_off, host.lacks_bucket) = (false, false),
            "drain" => _ = model.drained_urls.insert(url.into()),
            "undrain" => _ = model.drained_urls.remove(url),
            _ => panic!("unknown command {action}"),
        }
        model.placement.set_drained_urls(&model.drained_urls);
    }

    /// Returns one value, or one for each shard or named host.
    fn measure_quantity(&self, words: &[&str]) -> Vec<f64> {
        let (model, roster) = (&self.model, &self.model.placement.nodes.roster);
        let get_marked = |url: &str| self.marked_hosts.get(url).cloned().unwrap_or_default();
        let count_warm = |get_key: fn(&str) -> &str| {
            let count_keys = |id: &ShardId| {
                let nodes = model.placement.list_warm_replicas(*id).into_iter();
                BTreeSet::from_iter(nodes.map(|node| get_key(model.placement.nodes.get_url(node))))
                    .len()
            };
            model.shards.keys().map(|id| count_keys(id) as f64).collect::<Vec<_>>()
        };
        let value = match *words {
            ["warm-replicas"] => return count_warm(|url| url),
            ["warm-zones"] => return count_warm(|url| &url[..1]),
            ["warm-replicas", "of", id] => count_warm(|url| url)[parse_number(id) as usize],
            ["downloads"] => model.downloaded_bytes as f64 / 1e6,
            // Relative to the growth of the hosts that hold more than at the mark.
            ["download-ratio"] => {
                let growth = model.hosts.iter().map(|(url, host)| {
                    model
                        .sum_assigned_bytes(host)
                        .saturating_sub(model.sum_assigned_bytes(&get_marked(url)))
                });
                model.downloaded_bytes as f64 / growth.sum::<u64>() as f64
            }
            ["losses"] => roster.losses.len() as f64,
            ["missing-nodes"] => model.placement.list_missing_urls().len() as f64,
            ["total", ref rest @ ..] => self.measure_quantity(rest).iter().sum(),
            [name, ref patterns @ ..] => {
                let urls = expand_urls(patterns);
                return urls
                    .iter()
                    .map(|url| self.measure_host(name, url, &get_marked(url)))
                    .collect();
            }
            [] => panic!("expected a quantity"),
        };
        vec![value]
    }

    fn measure_host(&self, name: &str, url: &str, marked: &Host) -> f64 {
        let (model, host) = (&self.model, &self.model.hosts[url]);
        let loss = model.placement.nodes.roster.losses.get(url);
        let shards = || host.replicas.keys().map(|id| model.shards[id]);
        let shares_shard =
            |other: &&Host| other.replicas.keys().any(|id| host.replicas.contains_key(id));
        match name {
            "shards" => host.replicas.len() as f64,
            "busy-shards" => {
                shards().filter(|it| it.requests_per_s + it.disk_reads_per_s > 0).count() as f64
            }
            "size" => model.sum_assigned_bytes(host) as f64 / 1e6,
            "partners" => model.hosts.values().filter(shares_shard).count() as f64 - 1.0,
            "changed" => host.replicas.keys().ne(marked.replicas.keys()).into(),
            "running" => host.process.is_some().into(),
            "drained" => model.placement.drains.get_status(url).unwrap().is_complete.into(),
            "lost" => loss.is_some_and(|loss| loss.recovery_time_us.is_none()).into(),
            _ => panic!("unknown quantity {name}"),
        }
    }

    /// Runs commands that semicolons separate. `for URLS: COMMANDS` repeats them with each URL for `$`.
    fn run_line(&mut self, line: &str) {
        if let Some((patterns, commands)) =
            line.strip_prefix("for ").and_then(|it| it.split_once(':'))
        {
            let urls = expand_urls(&Vec::from_iter(patterns.split_whitespace()));
            return urls.iter().for_each(|url| self.run_line(&commands.replace('$', url)));
        }
        for command in line.split(';') {
            let _context = scopeguard::guard_on_unwind((), |()| println!("in command: {command}"));
            self.run_command(&Vec::from_iter(command.split_whitespace()));
        }
    }
}

fn run_lines(name: &str, lines: &[&str], replica_count: usize, seed: u64) -> bool {
    let run = || {
        let mut scenario =
            Scenario { model: Model::new(replica_count, seed), marked_hosts: <_>::default() };
        lines.iter().filter(|line| !line.starts_with('#')).for_each(|line| scenario.run_line(line));
    };
    let outcome = std::panic::catch_unwind(run);
    outcome
        .inspect_err(|_| println!("failed: {name}; {replica_count} replicas, seed {seed}"))
        .is_ok()
}

/// Each scenario starts with `== NAME`, and follows the lines that precede the first.
fn run_scenarios(text: &str) {
    let (setup, scenarios) = text.split_once("\n== ").unwrap();
    let failures = scenarios.split("\n== ").filter(|scenario| {
        let (name, commands) = scenario.split_once('\n').unwrap();
        let lines: Vec<_> = setup.lines().chain(commands.lines()).collect();
        let replica_counts = match name.split_once(", replicas = ") {
            Some((_, count)) => vec![parse_number(count) as usize],
            None => vec![2, 3],
        };
        let run_seeds = |count| (0..SEED_COUNT).all(|seed| run_lines(name, &lines, count, seed));
        !replica_counts.into_iter().all(run_seeds)
    });
    assert_eq!(failures.count(), 0, "scenarios have failed");
}

#[test]
fn restart_scenarios_pass() {
    run_scenarios(include_str!("restarts.txt"));
}

#[test]
fn drain_scenarios_pass() {
    run_scenarios(include_str!("drains.txt"));
}

#[test]
fn failure_scenarios_pass() {
    run_scenarios(include_str!("failures.txt"));
}

#[test]
fn balance_scenarios_pass() {
    run_scenarios(include_str!("balance.txt"));
}

#[test]
fn split_before_the_report_of_a_first_flush_keeps_the_warm_replicas() {
    let lines = [
        "shards 1 of 0; start abc1; settle",
        "shard 0 size 50; split; expect warm-replicas >= replicas",
    ];
    assert!(run_lines("an unreported flush", &lines, 2, 0));
}

#[test]
fn random_events_keep_a_warm_replica_and_end_with_complete_zones() {
    const ACTIONS: [&str; 10] = [
        "start",
        "start",
        "kill",
        "stop",
        "restart",
        "cut",
        "cut-bucket",
        "heal",
        "drain",
        "undrain",
    ];
    const EVENTS: [&str; 6] =
        ["split", "fail-over", "restart-sequencers", "wait 1", "wait 4", "wait 30"];
    for seed in 0..200 {
        let mut random = Model::new(1, seed);
        let mut lines = vec!["shards 12 of 50; link 10; start abc1-2; settle".to_owned()];
        lines.extend((0..60).map(|_| {
            let [kind, zone, number] =
                [16, 3, 3].map(|count| (random.draw_number() % count) as usize);
            match ACTIONS.get(kind) {
                Some(action) => format!("{action} {}{}", &"abc"[zone..=zone], number + 1),
                None => EVENTS[kind - ACTIONS.len()].to_owned(),
            }
        }));
        lines
            .push("heal abc1-3; undrain abc1-3; start abc1-3; settle; start abc1-3; settle".into());
        lines.push("expect warm-replicas = replicas; expect warm-zones = replicas".into());
        lines.push("mark; wait 700; expect downloads = 0; expect missing-nodes = 0".into());
        let lines: Vec<_> = lines.iter().map(String::as_str).collect();
        assert!(run_lines("random events", &lines, 1 + seed as usize % 3, seed), "{lines:?}");
    }
}

#[test]
fn replicas_are_in_as_many_zones_as_possible_after_joins_losses_splits_and_takeovers() {
    for replica_count in 1..=4 {
        let (mut random, mut lines) =
            (Model::new(1, 0), vec!["shards 36 of 0; start a0".to_owned()]);
        for step in 0..200 {
            lines.extend(
                [(7, "restart-sequencers"), (5, "fail-over"), (11, "split")]
                    .into_iter()
                    .filter(|(period, _)| step % period == 0)
                    .map(|(_, event)| event.into()),
            );
            let (mut running, killed): (Vec<_>, Vec<_>) =
                expand_urls(&["a1-4", "b1-3", "c1-2", "n1"])
                    .into_iter()
                    .partition(|_| random.draw_number() & 1 == 1);
            running.push("a0".into());
            let zones: BTreeSet<_> = running.iter().map(|url| &url[..1]).collect();
            lines.extend(killed.iter().map(|url| format!("kill {url}")));
            // The drain ends the wait for the rest of a returning zone.
            lines.extend(killed.iter().map(|url| format!("drain {url}")));
            lines.push(format!("undrain {0}; start {0}; wait 8", running.join(" ")));
            lines.push(format!("expect warm-replicas = {}", replica_count.min(running.len())));
            lines.push(format!("expect warm-zones = {}", replica_count.min(zones.len())));
        }
        let lines: Vec<_> = lines.iter().map(String::as_str).collect();
        assert!(run_lines("random nodes", &lines, replica_count, 0));
    }
}

#[test]
fn thousand_nodes_lose_a_zone_and_double() {
    let lines = [
        "shards 4096 of 8000; link 1000000; disk 400000; start abc1-167; settle",
        "mark; start abc168-334; settle; expect download-ratio <= 1.2; expect size abc1-334 <= 125000",
        "mark; kill c1-334; fail-over; wait 4; expect warm-zones = 2",
        "start c1-334; settle; expect warm-zones = 3; expect downloads = 0",
    ];
    assert!(run_lines("a thousand nodes", &lines, 3, 0));
}
