// Hands the port's input to the sender, the receiver, the agreements and the tasks.
#include "mpi/message/progress.hpp"

#include <boost/intrusive/list.hpp>
#include <map>
#include <unordered_map>

#include "mpi/message/agreement.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/freed_receives.hpp"
#include "mpi/message/hidden_comms.hpp"
#include "mpi/message/interlude.hpp"
#include "mpi/message/receiver.hpp"
#include "mpi/message/sender.hpp"
#include "mpi/port/deputy.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/revoked.hpp"
#include "protocol/spares/host.hpp"

namespace tidelock::mpi::message {
namespace {

using TaskList = boost::intrusive::list<Task, boost::intrusive::constant_time_size<false>>;

auto& cut_off_ranks = *new std::vector<Rank>;
TaskList tasks;
TaskList calling_tasks;  // those that may run the program's code
auto& pieces = *new std::unordered_map<Rank, std::vector<std::byte>>;  // of each sender's frame
auto& kept_pieces = *new std::map<std::pair<Rank, wire::SeriesName>, std::vector<std::byte>>;

// Every task stays in the list, since another thread may come here while one of them is out.
void advance_all(TaskList& list) {
  for (std::size_t left = list.size(); left > 0 && !list.empty(); --left) {
    Task& task = list.front();
    list.pop_front();
    list.push_back(task);
    if (!port::deputy::is_this_thread || task.suits_deputy()) task.advance();
  }
}

void keep_piece(Rank source, Bytes piece) {
  std::vector<std::byte>& frame = pieces[source];
  frame.insert(frame.end(), piece.begin(), piece.end());
}

// Call once every transfer with them has ended.
void forget_failed_ranks() {
  static std::uint32_t forgotten = 0;
  for (; forgotten < port::failures(); ++forgotten) {
    const Rank rank = port::failed_rank(forgotten + 1);
    sender.forget_peer(rank);
    receiver.forget_peer(rank);
    pieces.erase(rank);
    std::erase_if(kept_pieces, [&](const auto& each) { return each.first.first == rank; });
  }
}

// A receive that was posted ahead has its message long before the program does.
bool has_unreceived() {
  bool found = receiver.matcher().any_kept();
  mpi::detail::requests.for_each([&](MPI_Request /*handle*/, const Request& request) {
    found |= request.active && request.done() && dynamic_cast<const Receive*>(&request) != nullptr;
  });
  return found;
}

class Dispatcher final : public port::Listener {
 public:
  void on_message(Rank source, Bytes payload) override {
    // Errors have been returned in place of whatever a failed rank had not delivered by then.
    if (port::failed(source)) return;
    Bytes peek = payload;
    const auto kind = take_frame<FrameKind>(peek);
    if (port::deputy::is_this_thread && !is_of_transfer(kind)) throw port::NoRoom();
    if (inquiries::begun) inquiries::on_frame(source, kind);
    switch (kind) {
      case FrameKind::kEager: {
        const auto envelope = take_frame<Envelope>(peek);
        return receiver.on_notice({{envelope, source}, std::ssize(peek), peek});
      }
      case FrameKind::kOffer: {
        const auto frame = take_frame<OfferFrame>(payload);
        return receiver.on_notice({{frame.envelope, source},
                                   frame.bytes,
                                   {},
                                   frame.id,
                                   frame.early,
                                   frame.wants_answer != 0,
                                   frame.loan});
      }
      case FrameKind::kEarly: {
        const auto frame = take_frame<StreamFrame>(payload);
        return receiver.on_early(source, frame, payload);
      }
      case FrameKind::kPush:
        return receiver.on_push(source, take_frame<StreamFrame>(payload));
      case FrameKind::kClaimed:
        return sender.on_claimed(take_frame<StreamFrame>(payload));
      case FrameKind::kAbandoned:
        return receiver.on_abandoned(take_frame<StreamFrame>(payload));
      case FrameKind::kAccept:
        return sender.on_accept(source, take_frame<StreamFrame>(payload));
      case FrameKind::kData: {
        const auto frame = take_frame<StreamFrame>(payload);
        return receiver.on_data(source, frame, payload);
      }
      case FrameKind::kStop:
        return sender.on_stop(take_frame<StreamFrame>(payload));
      case FrameKind::kEagerCredit:
      case FrameKind::kStreamCredit:
        return sender.on_credit(source, take_frame<StreamFrame>(payload));
      case FrameKind::kWake:
        return;
      case FrameKind::kAgreement:
        return agreements::on_frame(source, payload);
      case FrameKind::kSpares:
        return on_spares_frame(source, payload);
      case FrameKind::kNewRanks:
        return on_new_ranks_frame(source, payload);
      case FrameKind::kOffers:
        return on_offers_frame(source, payload);
      case FrameKind::kInquiry:
        return inquiries::on_inquiry(source);
      case FrameKind::kFinalizing:
      case FrameKind::kFailing:
        return inquiries::on_answer(source, kind);
      case FrameKind::kHaveYouSentAll:
        return freed_receives::on_question(source);
      case FrameKind::kSentAll:
        return freed_receives::on_answer(source);
      case FrameKind::kPiece:
        return keep_piece(source, peek);
      case FrameKind::kLastPiece:
        if (!pieces.contains(source)) return on_message(source, peek);
        keep_piece(source, peek);
        return on_message(source, pieces.extract(source).mapped());
    }
  }

  void on_withdrawn(std::uint64_t offer) override { receiver.drop_offer(offer); }

  void on_withdrawal_done(std::uint64_t offer, bool is_being_matched) override {
    sender.on_withdrawal_done(offer, is_being_matched);
  }

  void on_kept_result(Rank member, Bytes body) override {
    if (port::failed(member)) return;
    const auto head = take_frame<wire::ResultPiece>(body);
    const std::pair key{member, head.name};
    std::vector<std::byte>& so_far = kept_pieces[key];
    so_far.insert(so_far.end(), body.begin(), body.end());
    if (head.place == wire::ResultPiece::kMoreFollow) return;
    const std::vector<std::byte> whole = std::move(kept_pieces.extract(key).mapped());
    if (!protocol::spares::is_series_of_letters(head.name)) {
      agreements::on_kept_result(member, head, whole);
    } else if (head.place == wire::ResultPiece::kLast) {
      on_spares_frame(member, whole);
    }
  }

  void on_news() override {
    ++news_count;
    cut_off_ranks.clear();
    if (port::lost_majority()) {
      port::for_each_in_family([](Rank rank) {
        if (port::cut_off(rank) && !port::failed(rank)) cut_off_ranks.push_back(rank);
      });
    }
    hidden_comms::on_news();
    sender.on_news();
    receiver.on_news();
    agreements::on_news();
    inquiries::on_news();
    forget_failed_ranks();
  }

  void on_batch_end() override {
    if (port::deputy::is_this_thread) return advance_all(calling_tasks);
    advance_all(tasks);
    if (calling_tasks.empty()) return;
    port::Entry::threaded ? port::await_safe_point() : on_safe_point();
  }

  void on_safe_point() override {
    if (!Interlude::puts_tasks_off()) advance_all(calling_tasks);
  }
};

Dispatcher dispatcher;

}  // namespace

void start() {
  on_comm_end = [](const Comm& comm) {
    receiver.close(comm.context, !comm.failed().empty());
    hidden_comms::remove(comm.context);
    agreements::retire(comm.context);
    if (on_context_end != nullptr) on_context_end(comm.context);
    port::note_context_ended(comm.context);
  };
  create_predefined_comms();
  port::set_listener(dispatcher);
  port::listeners.has_unreceived = has_unreceived;
}

void finish() {
  for (MPI_Comm handle : {MPI_COMM_SELF, MPI_COMM_WORLD}) comm_of(handle).attributes.clear(handle);
}

std::optional<Rank> first_cut_off(const Group& group) {
  for (const Rank rank : cut_off_ranks) {
    if (group.contains(rank)) return rank;
  }
  return std::nullopt;
}

void Task::schedule_with_callouts() {
  if (!is_linked()) calling_tasks.push_back(*this);
}

void Task::schedule() {
  if (!is_linked()) tasks.push_back(*this);
}

}  // namespace tidelock::mpi::message
