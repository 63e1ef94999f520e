//! `logkv up --demo`: three tenants with made-up history and live traffic, on a bounded set of keys.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use logkv_client::Client;
use logkv_client::v1::{Mutation, ScanRequest, TransactRequest};
use rand::random_range;
use serde_json::json;
use tokio_util::task::AbortOnDropHandle;

use super::plan::ClusterPlan;

pub const EXAMPLE_COMMANDS: &[&str] = &[
    "scan --tenant shop --prefix products/",
    "watch --tenant fleet --prefix eu-west/",
    "history --tenant config --prefix flags/",
];

const SEED_TRANSACTION_COUNT: usize = 150;
const PRODUCTS: [&str; 8] =
    ["anchor", "buoy", "compass", "lantern", "oar", "rope", "sail", "winch"];
const REGIONS: [&str; 3] = ["ap-south", "eu-west", "us-east"];
const SERVICES: [&str; 4] = ["api", "billing", "search", "worker"];
const FLAGS: [&str; 4] = ["dark-mode", "express-checkout", "new-search", "recommendations"];

struct DemoTenant {
    name: &'static str,
    write_interval: Duration,
    create_mutations: fn() -> Vec<Mutation>,
}

static TENANTS: [DemoTenant; 3] = [
    DemoTenant {
        name: "shop",
        write_interval: Duration::from_secs(1),
        create_mutations: create_order,
    },
    DemoTenant {
        name: "fleet",
        write_interval: Duration::from_millis(300),
        create_mutations: create_reading,
    },
    DemoTenant {
        name: "config",
        write_interval: Duration::from_secs(3),
        create_mutations: create_setting,
    },
];

/// Seeds the tenants that are empty, and writes to all until the returned tasks are dropped.
pub async fn start_demo(plan: &ClusterPlan) -> Result<Vec<AbortOnDropHandle<()>>> {
    let client = plan.connect_client().context("--demo needs a compute node")?;
    try_join_all(TENANTS.iter().map(|tenant| tenant.seed_history(&client)))
        .await
        .context("cannot seed the demo")?;
    let start_traffic = |tenant: &'static DemoTenant| {
        AbortOnDropHandle::new(tokio::spawn(tenant.run_traffic(client.clone())))
    };
    Ok(TENANTS.iter().map(start_traffic).collect())
}

impl DemoTenant {
    async fn seed_history(&self, client: &Client) -> Result<()> {
        let request = ScanRequest { tenant: self.name.into(), limit: Some(1), ..<_>::default() };
        if client.scan(request).await?.items.is_empty() {
            try_join_all(
                (0..SEED_TRANSACTION_COUNT).map(|_| client.transact(self.create_request())),
            )
            .await?;
        }
        Ok(())
    }

    async fn run_traffic(&self, client: Client) {
        loop {
            tokio::time::sleep(self.write_interval).await;
            // A write that fails while a process restarts is not worth repeating.
            drop(client.transact(self.create_request()).await);
        }
    }

    fn create_request(&self) -> TransactRequest {
        TransactRequest {
            tenant: self.name.into(),
            mutations: (self.create_mutations)(),
            ..<_>::default()
        }
    }
}

fn choose_name(names: &[&'static str]) -> &'static str {
    names[random_range(..names.len())]
}

/// Places an order and updates its product in one transaction, or removes a completed order.
fn create_order() -> Vec<Mutation> {
    let (key, product) = (format!("orders/{}", random_range(1000..1040)), choose_name(&PRODUCTS));
    if rand::random_bool(0.2) {
        return vec![Mutation::delete(key)];
    }
    let order = json!({"product": product, "quantity": random_range(1..5), "status": choose_name(&["paid", "packed", "shipped"])});
    let listing = json!({"name": product, "price_cents": random_range(5..90) * 100 - 1, "stock": random_range(0..200)});
    vec![
        Mutation::put(key, order.to_string()),
        Mutation::put(format!("products/{product}"), listing.to_string()),
    ]
}

fn create_reading() -> Vec<Mutation> {
    let key = format!("{}/device-{:02}", choose_name(&REGIONS), random_range(1..=12));
    let reading = json!({"battery_percent": random_range(5..=100), "temperature_celsius": random_range(12..40)});
    vec![Mutation::put(key, reading.to_string())]
}

fn create_setting() -> Vec<Mutation> {
    let (key, value) = if rand::random() {
        (
            format!("flags/{}", choose_name(&FLAGS)),
            json!({"rollout_percent": random_range(0..=10) * 10}),
        )
    } else {
        let settings =
            json!({"replicas": random_range(2..9), "timeout_ms": random_range(1..8) * 250});
        (format!("services/{}", choose_name(&SERVICES)), settings)
    };
    vec![Mutation::put(key, format!("{value:#}"))]
}
