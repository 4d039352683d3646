// Runs a collective in its blocking, nonblocking or persistent form.
#include "mpi/collective/forms.hpp"

#include "mpi/collective/algorithm/tuning.hpp"
#include "mpi/collective/machine_group/set_up.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/operands.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/port/channel.hpp"

namespace tidelock::mpi::collective {
namespace {

// Every run of a persistent collective has the same place in the order of collectives, so ranks may
// start several in different orders.
class CollectiveRequest final : public Request, message::Task {
 public:
  CollectiveRequest(Comm& owner, Plan plan, std::unique_ptr<ShelteredBuffers> shelter)
      : shelter_(std::move(shelter)),
        plan_(std::move(plan)),
        exchange_(owner, Exchange::Form::kRequest) {
    comm = owner.shared_from_this();
  }

  void restart() override {
    port::channel.mailbox->traffic.collectives.add(1);
    if (shelter_) shelter_->load();
    try {
      exchange_.begin(plan_(exchange_));
    } catch (const std::bad_alloc&) {
      exchange_.give_up_for_memory("a collective could not get its working memory");
      return finish();
    }
    schedule_with_callouts();
    advance();
  }

  // Time passes without input too.
  void refresh() override { advance(); }
  port::Awaited awaited() const override { return exchange_.awaited(); }

  void prepare_status() override {
    if (shelter_ && error() == nullptr) shelter_->store();
  }

  void do_without(Rank finalized_peer) override {
    if (advancing_ || done()) return;
    unschedule();  // telling the others is news, which advances every task
    exchange_.give_up(message::absence_of(finalized_peer));
    finish();
  }

 private:
  bool suits_deputy() const override { return !exchange_.needs_program(); }

  void advance() override {
    // A user's operator may call MPI, or let another thread in, and so come back here.
    if (std::exchange(advancing_, true)) return;
    const bool finished = exchange_.advance();
    advancing_ = false;
    if (finished) finish();
  }

  void finish() {
    unschedule();
    exchange_.error() ? fail(*exchange_.error()) : complete();
    port::wake_threads();
  }

  std::unique_ptr<ShelteredBuffers> shelter_;
  Plan plan_;
  Exchange exchange_;
  bool advancing_ = false;
};

}  // namespace

void begin_blocking_call(Comm& comm) {
  message::begin_call();
  port::channel.mailbox->traffic.collectives.add(1);
  if (!comm.collectives || ++comm.collectives->blocking_calls != kCallsBeforeSharedBuffer) return;
  Exchange exchange(comm, Exchange::Form::kBlocking);
  run_to_end(exchange, machine_group::set_up(exchange));
}

void run_to_end(Exchange& exchange, Routine routine) {
  exchange.begin(std::move(routine));
  if (exchange.advance()) {
    port::poll();  // a rank that always comes last must take its input too
  } else {
    try {
      port::Waiting waiting;
      message::FinalizeProbe finalize_probe;
      do {
        waiting.note([&] { return exchange.awaited(); });
        if (const auto rank = finalize_probe.is_due()
                                  ? finalize_probe.finalized_peer(exchange.awaited())
                                  : std::nullopt) {
          exchange.give_up(message::absence_of(*rank));
          break;
        }
        port::wait(exchange.condition());
      } while (!exchange.advance());
    } catch (const std::bad_alloc&) {
      exchange.give_up_for_memory("no memory is left for the messages that have come");
    }
  }
  port::see_messages_off();
  if (exchange.error()) throw Error(*exchange.error());
}

MPI_Request start(Comm& comm, Plan plan, std::unique_ptr<ShelteredBuffers> shelter) {
  message::begin_call();
  auto request = std::make_shared<CollectiveRequest>(comm, std::move(plan), std::move(shelter));
  request->restart();
  return new_handle(std::move(request));
}

MPI_Request prepare(Comm& comm, Plan plan, std::unique_ptr<ShelteredBuffers> shelter,
                    MPI_Info info) {
  info_of(info);  // no key has a meaning, but the handle must be good
  return message::new_persistent_handle(
      std::make_shared<CollectiveRequest>(comm, std::move(plan), std::move(shelter)));
}

}  // namespace tidelock::mpi::collective
