//! Draws ranks from a Zipf distribution, with one power for most draws. `rand_distr` computes three
//! (journal/load-generator.md).

use rand::Rng;

/// Rank `k`, from 0, has the weight `(k + 1)^-skew`. A draw takes `x` from the density `min(1, x^-skew)`,
/// by inversion, and accepts its integer part with the ratio of that rank's weight to the density.
pub struct ZipfRanks {
    skew: f64,
    /// The integral of the density from 0 to the number of ranks.
    total_area: f64,
}

impl ZipfRanks {
    pub fn new(rank_count: u32, skew: f64) -> Self {
        let (logarithm, exponent) = (f64::from(rank_count).ln(), 1.0 - skew);
        let area = if skew == 1.0 { logarithm } else { (logarithm * exponent).exp_m1() / exponent };
        Self { skew, total_area: 1.0 + area }
    }

    /// Rounding may give the number of ranks itself.
    pub fn sample_rank(&self, random: &mut impl Rng) -> u32 {
        let exponent = 1.0 - self.skew;
        loop {
            let area = random.random::<f64>() * self.total_area - 1.0;
            if area < 0.0 {
                return 0;
            }
            let point = if exponent == 0.0 {
                area.exp()
            } else {
                (1.0 + area * exponent).powf(exponent.recip())
            };
            let (rank, threshold) = (point as u32, random.random::<f64>());
            let ratio = point / (f64::from(rank) + 1.0);
            // By Bernoulli's inequality, the first condition implies the second.
            if threshold < 1.0 - self.skew.max(1.0) * (1.0 - ratio)
                || threshold < ratio.powf(self.skew)
            {
                return rank;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn frequencies_follow_the_weights() {
        const DRAW_COUNT: u32 = 300_000;
        let mut random = rand::rngs::SmallRng::seed_from_u64(1);
        for (rank_count, skew) in [(1, 0.99), (7, 0.0), (50, 0.5), (50, 0.99), (50, 1.0), (9, 3.0)]
        {
            let (ranks, mut counts) =
                (ZipfRanks::new(rank_count, skew), vec![0.0; rank_count as usize]);
            (0..DRAW_COUNT).for_each(|_| counts[ranks.sample_rank(&mut random) as usize] += 1.0);
            let weights = (1..=rank_count).map(|rank| f64::from(rank).powf(-skew));
            let scale = f64::from(DRAW_COUNT) / weights.clone().sum::<f64>();
            for (count, expected) in counts.iter().zip(weights.map(|weight| weight * scale)) {
                assert!(
                    f64::abs(count - expected) < 5.0 * expected.sqrt(),
                    "skew {skew}: {counts:?}"
                );
            }
        }
    }
}
