// The engine's side of one rank's mailbox. Nothing in it is trusted, and nothing here waits. The
// data path's locks let one thread at a time at the outbox, and one at the inbox.
#pragma once

#include <deque>
#include <memory>
#include <set>

#include "base/buffer.hpp"
#include "base/mapping.hpp"
#include "protocol/data/outbox.hpp"
#include "wire/arena.hpp"

namespace tidelock::engine {

class Surveyor;

class RankPort final : public protocol::Outbox {
 public:
  RankPort(Rank rank, Mapping mailbox, std::uint64_t offset = 0);

  // Any thread may call these.
  Rank rank() const { return rank_; }
  std::uint64_t offset() const { return offset_; }  // of the mailbox, in the arena
  void written(ContextId window, wire::OriginBits origins);
  void end_watches() { mailbox_->end_watches(); }
  const wire::WaitNotice& wait_notice() const { return mailbox_->wait_notice; }
  const wire::TimeAccount& time_account() const { return mailbox_->account; }
  const wire::Traffic<wire::Counter>& traffic() const { return mailbox_->traffic; }
  std::optional<int> recorded_status() const { return mailbox_->exit_record.wait_status(); }
  void note_spared(bool is_spared) { mailbox_->is_spared = is_spared; }
  bool has_ignored_sigterm() const { return mailbox_->has_ignored_sigterm; }
  bool is_deaf_to_sigterm() const { return mailbox_->is_deaf_to_sigterm; }
  void await_idleness(bool is_awaited) { mailbox_->is_awaited = is_awaited; }
  bool is_idle() const { return mailbox_->is_idle; }
  // Has the rank killed. What it has written still counts.
  void denounce() { corrupted_ = true; }
  bool corrupted() const { return corrupted_; }
  bool is_waiting() const { return closed_ || mailbox_->waiters.load() != 0; }
  bool is_closed() const { return closed_; }
  bool has_forked_with_shared() const { return mailbox_->has_forked_with_shared; }
  bool may_have_called_exec() const { return mailbox_->life_sign.may_hide_exec_of(pid); }
  bool is_dying() override { return mailbox_->life_sign.has_gone() && confirm_death(); }
  bool awaits_round() const override { return is_in_rounds() && is_calling(); }
  void stop_watching() { mailbox_->life_sign.withdraw(); }  // once the rank is fenced off
  std::uint64_t own_bytes() const { return mailbox_->own_bytes.load(); }
  bool has_backlog() const { return mailbox_->backlog.load() != 0 || has_unlisted_; }
  const wire::Stage& stage() const { return mailbox_->stage; }
  wire::Delegations& delegations() const { return mailbox_->delegations; }
  wire::EarlySocket& early_socket() const { return mailbox_->early_socket; }
  void wake_for_delegation() { mailbox_->wake_for_delegation(); }
  // Whether somebody waits for the rank to make a copy.
  bool is_awaited() const {
    return delegations().have(wire::Delegation::kPosted | wire::Delegation::kTaken);
  }
  // Adds the neighbours whose messages the rank has yet to take from its local rings.
  void add_unread_senders(std::set<Rank>& senders) const;

  // These are for workers.
  void assign_worker(std::size_t number, const wire::WorkerState& state) {
    mailbox_->worker = static_cast<std::uint32_t>(number);
    worker_ = &state;
  }
  std::uint32_t waits() const { return mailbox_->waits.load(); }
  bool awaits_origins() const { return !closed_ && mailbox_->origins.is_awaited(); }
  bool is_unhurried() const { return !closed_ && mailbox_->unhurried.load() != 0; }
  bool is_asleep() const { return closed_ || mailbox_->asleep.load() != 0; }
  // Returns whether the rank slept, though all that it waits for has come.
  bool wake_if_due();
  std::uint32_t worked_us() const { return mailbox_->worked_us.load(); }
  std::uint32_t calls() const { return static_cast<std::uint32_t>(mailbox_->urgent.load()); }
  bool is_calling() const { return mailbox_->urgent.load() != urgent_seen_; }
  bool take_call();
  // Whether the rank would only give its core back.
  bool awaits_input() const;
  // Whether the rank has been shown records since the last call.
  bool take_news_of_mail() { return mailed_.load() && mailed_.exchange(false); }

  // The outbox.
  wire::Record refresh() override;
  wire::Record pop(const wire::Record& read) override;
  Bytes following(const wire::Record& read) const override { return outbox_.behind(read); }
  void release() override;
  void close() override {
    closed_ = true;
    mailbox_->is_open = 0;
  }
  void condemn() override;
  void warn_of_revocation() override;
  bool bar_from_matching(std::uint64_t offer) override;
  std::uint64_t position() const override { return outbox_.position(); }
  wire::IntentSlot& intent_slot(std::size_t index) override { return mailbox_->intents[index]; }

  // The inbox. Space for a record to the rank, valid until the next call.
  std::byte* deliver(std::size_t bytes);
  // Shows the rank what was delivered, as far as there is room.
  void publish();

  std::atomic<pid_t> pid = 0;
  std::atomic<std::uint64_t> mark = 0;  // as in wire::Expose, once it has had a window
  std::shared_ptr<Surveyor> surveyor;   // once it has had a dynamic one
  bool denounced = false;
  std::uint64_t oom_points = 0;  // that have been taken from it

 private:
  std::span<const wire::LocalRing> local_rings() const;
  wire::Record front();
  bool confirm_death();
  void list_withdrawals();
  void move_backlog();
  void show_inbox();
  bool has_only_answers(std::uint64_t position) const;
  bool is_in_rounds() const;
  void follow_origins();

  Rank rank_;
  std::uint64_t offset_;
  Mapping mapping_;
  wire::Mailbox* mailbox_;
  std::atomic<const wire::WorkerState*> worker_ = nullptr;
  std::atomic<bool> closed_ = false;
  std::atomic<bool> corrupted_ = false;
  std::atomic<bool> is_exiting_ = false;
  std::atomic<bool> has_unlisted_ = false;

  alignas(wire::kCacheLine) std::atomic<std::uint64_t> urgent_seen_ = 0;
  wire::QueueReader<> outbox_;
  std::uint64_t released_ = 0;
  std::atomic<bool> asked_ = false;  // its last record wants an answer, and none has come

  alignas(wire::kCacheLine) wire::QueueWriter<> inbox_;
  std::uint64_t published_ = 0;
  std::atomic<bool> mailed_ = false;
  std::deque<Buffer> backlog_;     // records, in pieces
  std::size_t backlog_moved_ = 0;  // of the first piece

  std::deque<std::uint64_t> unlisted_;  // withdrawn offers for which the mailbox has no place yet
};

}  // namespace tidelock::engine
