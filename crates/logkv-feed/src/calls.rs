//! Calls to the sequencer, which each new connection repeats until they are answered or abandoned.

use std::collections::BTreeMap;

use logkv_log::wire::{Call, NodeMessage, Reply, Sender};
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::{Error, ErrorCode, Result};
use tokio::sync::oneshot;

use super::state::LogClientState;

struct PendingCall {
    call: Call,
    reply_sender: Option<oneshot::Sender<Result<Reply>>>,
    send_count: u32,
}

/// The calls whose callers still wait.
#[derive(Default)]
pub(super) struct PendingCalls {
    calls: BTreeMap<u64, PendingCall>,
    last_id: u64,
}

impl PendingCalls {
    /// Sends the unanswered calls on the new connection of `sender`.
    pub fn resend_calls(&mut self, sender: &Sender<NodeMessage>) {
        let unanswered = self.calls.iter_mut().filter(|(_, each)| each.reply_sender.is_some());
        for (id, pending) in unanswered {
            sender.send(&NodeMessage::Call(*id, pending.call.clone()));
            pending.send_count += 1;
        }
    }

    pub fn complete_call(&mut self, id: u64, reply: Result<Reply>) {
        if let Some(sender) = self.calls.get_mut(&id).and_then(|call| call.reply_sender.take()) {
            drop(sender.send(reply));
        }
    }
}

impl LogClientState {
    /// Returns the sequencer's reply. The error of a call that has an effect is `outcome_unknown` unless
    /// every copy that was sent has been refused, or it is `condition_failed`, which holds for all.
    pub async fn send_call(&self, call: Call) -> Result<Reply> {
        self.require_sequencers()?;
        let ((reply_sender, reply), has_effect) = (oneshot::channel(), call.has_effect());
        let id = {
            let mut channel = self.channel.lock();
            channel.calls.last_id += 1;
            let sender = channel.sender.as_ref();
            let (id, send_count) = (channel.calls.last_id, sender.is_some().into());
            if let Some(sender) = sender {
                let send =
                    if call.is_deferrable() { Sender::send_deferrable } else { Sender::send };
                send(sender, &NodeMessage::Call(id, call.clone()));
            }
            let reply_sender = Some(reply_sender);
            channel.calls.calls.insert(id, PendingCall { call, reply_sender, send_count });
            id
        };
        // Returns how often the call was sent. It is not sent again, nor after its caller is dropped.
        let withdraw_call =
            || self.channel.lock().calls.calls.remove(&id).map_or(0, |call| call.send_count);
        scopeguard::defer!(_ = withdraw_call());
        let (error, refusal_count) =
            match self.environment.timeout(AVAILABILITY_TIMEOUT, reply).await {
                Ok(Ok(Ok(reply))) => return Ok(reply),
                Ok(Ok(Err(error))) => (error, 1),
                _ => (self.create_timeout_error(), 0),
            };
        let is_final = error.get_code() == ErrorCode::ConditionFailed;
        if has_effect && !is_final && withdraw_call() > refusal_count {
            let message = format!("the call may have been applied: {}", error.message);
            return Err(Error::new(ErrorCode::OutcomeUnknown, message));
        }
        Err(error)
    }
}
