use std::hint::black_box;
use std::sync::{Arc, mpsc};
use std::thread;

use futures::FutureExt;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::*;

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

fn start_pool(thread_count: usize) -> &'static RequestThreads {
    RequestThreads::start(thread_count, &Handle::current()).unwrap()
}

/// Spawns `future` at once. Dropping the result cancels it.
fn spawn_task<F: Future<Output: Send> + Send + 'static>(
    pool: &'static RequestThreads,
    future: F,
) -> impl Future<Output = F::Output> {
    let (task, handle) = future.remote_handle();
    pool.spawn(task);
    async { timeout(TEST_TIMEOUT, handle).await.expect("the task must end") }
}

async fn connect_sockets(pool: &'static RequestThreads) -> (TcpStream, PolledSocket) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (client, PolledSocket::new(pool, listener.accept().await.unwrap().0).unwrap())
}

async fn connect_to_echo(pool: &'static RequestThreads) -> TcpStream {
    let (client, server) = connect_sockets(pool).await;
    pool.spawn(async move {
        let (mut reader, mut writer) = tokio::io::split(server);
        drop(tokio::io::copy(&mut reader, &mut writer).await);
    });
    client
}

async fn assert_round_trips(client: &mut TcpStream) {
    for byte in 0..50 {
        client.write_u8(byte).await.unwrap();
        assert_eq!(timeout(TEST_TIMEOUT, client.read_u8()).await.unwrap().unwrap(), byte);
    }
}

#[tokio::test]
async fn sockets_carry_more_than_their_buffers_hold() {
    let pool = start_pool(3);
    let payload: Vec<u8> = (0..16 << 20).map(|index: u32| (index % 251) as u8).collect();
    let echo_payload = async |_| {
        let (mut reader, mut writer) = connect_to_echo(pool).await.into_split();
        let mut received = Vec::new();
        let send = async { writer.write_all(&payload).await.and(writer.shutdown().await) };
        tokio::try_join!(send, reader.read_to_end(&mut received)).unwrap();
        assert!(received == payload);
    };
    timeout(TEST_TIMEOUT, join_all((0..4).map(echo_payload))).await.unwrap();
}

#[tokio::test]
async fn end_of_input_that_shares_an_event_with_data_is_read() {
    let pool = start_pool(1);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    client.write_all(b"last").await.unwrap();
    client.shutdown().await.unwrap();
    let mut server = PolledSocket::new(pool, listener.accept().await.unwrap().0).unwrap();
    // The thread has received the event of `server` once it has served a later socket.
    assert_round_trips(&mut connect_to_echo(pool).await).await;
    let mut received = Vec::new();
    timeout(TEST_TIMEOUT, server.read_to_end(&mut received)).await.unwrap().unwrap();
    assert_eq!(received, b"last");
}

#[tokio::test]
async fn thread_that_stalls_on_an_event_delays_no_other_socket() {
    let pool = start_pool(2);
    let mut other_client = connect_to_echo(pool).await;
    let (mut client, mut server) = connect_sockets(pool).await;
    let (_stall, stall_end) = mpsc::channel::<()>();
    pool.spawn(async move {
        let byte = server.read_u8().await.unwrap();
        server.write_u8(byte).await.unwrap();
        stall_end.recv().ok();
    });
    client.write_u8(1).await.unwrap();
    client.read_u8().await.unwrap();
    assert_round_trips(&mut other_client).await;
}

#[tokio::test]
async fn endless_chain_starves_no_socket_timer_or_task() {
    let pool = start_pool(1);
    let mut client = connect_to_echo(pool).await;
    let _chain = spawn_task(pool, async {
        while black_box(true) {
            tokio::task::consume_budget().await;
        }
    });
    assert_round_trips(&mut client).await;
    spawn_task(pool, pool.sleep(Duration::from_millis(1))).await;
    assert!(pool.get_busy_time() >= TIME_SLICE);
}

#[tokio::test]
async fn chain_stays_on_its_thread_within_the_time_slice() {
    let (pool, mut checked_count) = (start_pool(4), 0);
    while checked_count < 20 {
        let start = Instant::now();
        let parent = spawn_task(pool, async move {
            let parent_id = thread::current().id();
            let spawn_child =
                |_| spawn_task(pool, async move { (thread::current().id(), start.elapsed()) });
            (parent_id, join_all((0..4).map(spawn_child)).await)
        });
        let (parent_id, children) = parent.await;
        for (id, _) in children.into_iter().filter(|(_, elapsed)| *elapsed < TIME_SLICE) {
            assert_eq!(id, parent_id);
            checked_count += 1;
        }
    }
}

#[tokio::test]
async fn long_chain_spreads_over_all_threads() {
    let (pool, barrier) = (start_pool(4), Arc::new(std::sync::Barrier::new(4)));
    let parent = spawn_task(pool, async move {
        pool.spawn(async { thread::sleep(TIME_SLICE) });
        let barriers = vec![barrier; 4].into_iter();
        join_all(barriers.map(|each| spawn_task(pool, async move { each.wait() }))).await
    });
    assert_eq!(parent.await.iter().filter(|result| result.is_leader()).count(), 1);
}

#[tokio::test]
async fn no_wakeup_between_pools_is_lost() {
    let pools = [start_pool(1), start_pool(3)];
    let exchange_messages = |_| {
        spawn_task(pools[0], async move {
            for index in 0..2000 {
                assert_eq!(spawn_task(pools[1], async move { index }).await, index);
            }
        })
    };
    join_all((0..3).map(exchange_messages)).await;
}

#[tokio::test]
async fn timers_expire_after_their_durations_beside_cancelled_and_endless_ones() {
    let pool = start_pool(2);
    let mut endless = Box::pin(pool.sleep(Duration::MAX));
    assert_eq!((&mut endless).now_or_never(), None);
    let start_timer = |index: u64| {
        let (start, duration) = (Instant::now(), Duration::from_micros(index * 7919 % 20_000));
        pool.sleep(duration / 2).now_or_never();
        // It must wake the task that polled it last.
        let mut sleep = Box::pin(pool.sleep(duration));
        (&mut sleep).now_or_never();
        spawn_task(pool, sleep.map(move |()| assert!(start.elapsed() >= duration)))
    };
    join_all((0..500).map(start_timer)).await;
    assert_eq!(endless.now_or_never(), None);
}

#[tokio::test]
async fn deferred_submission_runs_on_an_idle_and_on_a_busy_thread() {
    static SUBMISSIONS: tokio::sync::Semaphore = tokio::sync::Semaphore::const_new(0);
    let defer_submission = || RequestThreads::defer_submission(|| SUBMISSIONS.add_permits(1));
    assert!(!defer_submission());
    let pool = start_pool(1);
    spawn_task(pool, async move {
        assert!(defer_submission() && defer_submission());
        SUBMISSIONS.acquire().await.unwrap().forget();
        assert_eq!(SUBMISSIONS.available_permits(), 0);
        // This task stays runnable.
        let defer_again = |context: &mut std::task::Context<'_>| {
            context.waker().wake_by_ref();
            defer_submission();
            if SUBMISSIONS.available_permits() > 0 { Poll::Ready(()) } else { Poll::Pending }
        };
        poll_fn(defer_again).await;
    })
    .await;
}
