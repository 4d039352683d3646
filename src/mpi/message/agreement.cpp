// Runs the consensus state machine over the port, for every series of every communicator.
#include "mpi/message/agreement.hpp"

#include <algorithm>
#include <list>
#include <map>

#include "mpi/message/ballot_frames.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/message/word.hpp"
#include "mpi/port/kept_results.hpp"
#include "protocol/agreement/consensus.hpp"

namespace tidelock::mpi {
namespace {

using message::send_ballot;
using protocol::Consensus;
using protocol::ConsensusMessage;
using Kind = ConsensusMessage::Kind;
using SeriesKey = std::pair<ContextId, std::uint64_t>;

// Followed by a ballot.
struct AgreementFrame {
  message::FrameKind frame_kind = message::FrameKind::kAgreement;
  ContextId context = 0;
  std::uint64_t series = 0;
  std::uint64_t round = 0;
  Member from = 0;
  Kind kind = Kind::kVote;
  std::uint64_t closing = 0;  // the round is the one that retires the series
};
static_assert(sizeof(AgreementFrame) == 48);

bool ended_by_revocation(const SeriesKey& key) {
  return key.second != kRecoverySeries && port::revoked(key.first);
}

}  // namespace

class Series final : Consensus::Host {
 public:
  explicit Series(SeriesKey key) : key_(std::move(key)) {}
  ~Series() {
    if (needs_keeper()) port::note_series(name(), false);
  }
  Series(const Series&) = delete;
  Series& operator=(const Series&) = delete;

  // False while it only holds early messages from others.
  bool joined() const { return members_ != nullptr; }
  bool over() const { return (closing_ && rounds_.empty()) || ended_by_revocation(key_); }

  void join(const GroupPtr& members, Agreement& request, Ballot ballot) {
    if (!std::exchange(members_, members) && needs_keeper()) port::note_series(name(), true);
    request.series_ = this;
    rounds_.push_back({&request, std::move(ballot)});
    advance();
    fail_if_cut_off();
  }

  // A last round. Once it is decided nobody needs an earlier decision, and its own has no content,
  // so a member that has forgotten the series can still give it. If others make a call in that
  // round, this member is absent from it, and tries again in the next.
  void close(Agreement* request = nullptr) {
    closing_ = true;
    if (request != nullptr) request->series_ = this;
    rounds_.push_back({request, Ballot{.closed = {static_cast<Member>(members_->my_rank())}}});
    advance();
    fail_if_cut_off();
  }

  // The round goes on without its request, because the other members still count on this one.
  void detach(Agreement& request) {
    request.series_ = nullptr;
    for (Round& round : rounds_) {
      if (round.request == &request) round.request = nullptr;
    }
  }

  void receive(const AgreementFrame& frame, const Ballot& ballot) {
    if (joined() && failed(frame.from)) return;
    consensus_.receive(frame.from, {frame.kind, frame.round, ballot});
    advance();
  }

  void receive_kept(Rank member, const wire::ResultPiece& head, Bytes whole) {
    if (!consensus_.voting() || head.round != consensus_.rounds_decided()) return;
    const AgreementFrame frame{.round = head.round,
                               .from = static_cast<Member>(members_->rank_of(member)),
                               .kind = Kind::kDecision};
    if (head.place == wire::ResultPiece::kSeriesForgotten) {
      // The cause may be a revocation. That is all the same only where every member is closing.
      const Round& round = rounds_.front();
      if (!round.ballot.closed.empty() && round.request != nullptr) receive(frame, Ballot{});
      return;
    }
    receive(frame, Ballot::parse(whole));
  }

  std::vector<Rank> awaited() const {
    std::vector<Rank> ranks;
    for (const Member member : consensus_.awaited()) ranks.push_back(members_->job_rank(member));
    return ranks;
  }

  // Says that the series goes on without a rank in MPI_Finalize, as if it had failed.
  message::Word finalization_of(Rank rank) const {
    return {message::mixed(key_.first) + key_.second, ~std::uint64_t{rank}};
  }

  void on_news() {
    if (rounds_.empty()) return;
    if (ended_by_revocation(key_)) return fail_all();
    consensus_.on_failures();
    advance();
    fail_if_cut_off();
  }

 private:
  struct Round {
    Agreement* request;
    Ballot ballot;
  };

  wire::SeriesName name() const { return {key_.first, key_.second}; }
  // Of two members, one that loses the other has nobody to ask.
  bool needs_keeper() const { return joined() && members_->size() > 2; }

  void leave_with_keeper(std::uint64_t round, const Ballot& decision) override {
    if (!needs_keeper()) return;
    std::vector<std::byte> bytes;
    decision.append_to(bytes);
    port::leave_result(name(), round, bytes);
  }

  void ask_keeper(Member of, std::uint64_t round) override {
    port::ask_for_result(members_->job_rank(of), name(), round);
  }

  bool failed(Member member) const override {
    const Rank rank = members_->job_rank(member);
    return port::failed(rank) || (rank != port::my_rank() && finalization_of(rank).heard());
  }

  void send(Member to, const ConsensusMessage& message) override {
    if (failed(to)) return;
    const AgreementFrame frame{.context = key_.first,
                               .series = key_.second,
                               .round = message.round,
                               .from = static_cast<Member>(members_->my_rank()),
                               .kind = message.kind,
                               .closing = closing_ && rounds_.size() == 1};
    send_ballot(members_->job_rank(to), frame, message.ballot);
  }

  // A lone rank that spawns needs a second context, for its connection.
  void seal(Ballot& decision) override {
    decision.context = fresh_contexts(std::max(members_->size(), 2));
  }

  void advance() {
    while (!rounds_.empty()) {
      if (!std::exchange(voted_, true)) {
        consensus_.vote(members_->my_rank(), members_->size(), rounds_.front().ballot);
      }
      if (consensus_.voting()) return;
      // The program must find every failure that the decision names in its own list.
      const Ballot& decision = consensus_.decision();
      if (!std::ranges::all_of(decision.failed, [this](Member m) { return failed(m); })) return;
      voted_ = false;
      if (!rounds_.front().ballot.closed.empty() && !decision.closed.empty()) continue;
      if (Agreement* request = rounds_.front().request) {
        request->series_ = nullptr;
        request->decision = decision;
        request->number = consensus_.rounds_decided();
        request->decision.add_failed(decision.closed);
        request->on_decision();
        request->complete();
      }
      rounds_.pop_front();
    }
  }

  void fail_if_cut_off() {
    if (port::expelled() || message::first_cut_off(*members_)) fail_all();
  }

  void fail_all() {
    for (Round& round : rounds_) {
      if (round.request == nullptr) continue;
      const Rank peer = message::first_cut_off(*members_).value_or(message::kAnyPeer);
      const ContextId revocable = key_.second == kRecoverySeries ? kNoContext : key_.first;
      round.request->fail(message::obstacle(revocable, peer).value());
      detach(*round.request);
    }
  }

  SeriesKey key_;
  GroupPtr members_;
  Consensus consensus_{*this};
  std::list<Round> rounds_;  // joined here and not finished, run one at a time
  bool voted_ = false;       // in the first of them
  bool closing_ = false;
};

namespace {

// Never destroyed, because requests may outlive any static object.
auto& all_series = *new std::map<SeriesKey, Series>;

void dispatch(Rank source, const AgreementFrame& frame, const Ballot& ballot) {
  const SeriesKey key{frame.context, frame.series};
  if (ended_by_revocation(key)) return;
  auto series = all_series.find(key);
  if (series == all_series.end() || !series->second.joined()) {
    if (frame.kind == Kind::kDecision) return;
    // A later round proves that this member took part in the first, and so has retired the series.
    if (frame.round > 0) {
      AgreementFrame reply = frame;
      reply.kind = Kind::kDecision;
      if (frame.closing != 0) send_ballot(source, reply, Ballot{});
      return;
    }
    series = all_series.try_emplace(key, key).first;
  }
  series->second.receive(frame, ballot);
  if (series->second.over()) all_series.erase(series);
}

}  // namespace

Agreement::~Agreement() {
  if (series_ != nullptr) series_->detach(*this);
}

port::Awaited Agreement::awaited() const {
  return {port::Activity::kCollective,
          series_ != nullptr ? series_->awaited() : std::vector<Rank>{}};
}

void Agreement::do_without(Rank finalized_peer) { series_->finalization_of(finalized_peer).say(); }

void Agreement::start(Comm& on, std::uint64_t series, const GroupPtr& members, Ballot ballot) {
  reset();
  const SeriesKey key{on.context, series};
  if (port::expelled() || ended_by_revocation(key)) {
    fail(message::obstacle(on.context, message::kAnyPeer).value());
    return;
  }
  all_series.try_emplace(key, key).first->second.join(members, *this, std::move(ballot));
}

Ballot agree(Comm& comm, std::uint64_t flags) {
  Agreement agreement;
  agreement.start(comm, kRecoverySeries, comm.everyone, Ballot{.flags = flags});
  agreement.wait();
  return std::move(agreement.decision);
}

void agreements::on_frame(Rank source, Bytes frame) {
  const auto head = message::take_frame<AgreementFrame>(frame);
  dispatch(source, head, Ballot::parse(frame));
}

void agreements::on_kept_result(Rank member, const wire::ResultPiece& head, Bytes whole) {
  const auto series = all_series.find({head.name.context, head.name.series});
  if (series == all_series.end()) return;
  series->second.receive_kept(member, head, whole);
  if (series->second.over()) all_series.erase(series);
}

void agreements::on_news() {
  for (auto& [key, series] : all_series) series.on_news();
  std::erase_if(all_series, [](const auto& entry) { return entry.second.over(); });
}

void agreements::close(ContextId context, std::uint64_t series, Agreement& last) {
  const auto found = all_series.find({context, series});
  if (found == all_series.end()) return last.complete();  // a revocation has ended it
  found->second.close(&last);
  if (found->second.over()) all_series.erase(found);
}

void agreements::conclude(ContextId context, std::uint64_t series) {
  Agreement last;
  close(context, series, last);
  last.wait_until_done();
}

void agreements::retire(ContextId context) {
  auto series = all_series.lower_bound({context, 0});
  while (series != all_series.end() && series->first.first == context) {
    if (series->second.joined()) series->second.close();
    series = !series->second.joined() || series->second.over() ? all_series.erase(series)
                                                               : std::next(series);
  }
}

}  // namespace tidelock::mpi
