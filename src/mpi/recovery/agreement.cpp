// Runs the consensus state machine over the port, for every series of every communicator.
#include "mpi/recovery/agreement.hpp"

#include <algorithm>
#include <list>
#include <map>
#include <unordered_map>

#include "mpi/message/frames.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "protocol/agreement/consensus.hpp"

namespace tidelock::mpi {
namespace {

using protocol::Consensus;
using protocol::ConsensusMessage;
using Kind = ConsensusMessage::Kind;
using SeriesKey = std::pair<ContextId, std::uint64_t>;

// Followed by a ballot, or a piece of one.
struct AgreementFrame {
  message::FrameKind frame_kind = message::FrameKind::kAgreement;
  ContextId context = 0;
  std::uint64_t series = 0;
  std::uint64_t round = 0;
  Member from = 0;
  Kind kind = Kind::kVote;
  std::uint32_t closing = 0;  // the round is the one that retires the series
  std::uint32_t more = 0;     // another piece follows
};
static_assert(sizeof(AgreementFrame) == 48);

void send_ballot(Rank peer, AgreementFrame frame, const Ballot& ballot) {
  std::vector<std::byte> encoded;
  ballot.append_to(encoded);
  for (Bytes rest = encoded; !rest.empty();) {
    const Bytes piece = rest.first(std::min<std::size_t>(rest.size(), message::kMaxPayload));
    rest = rest.subspan(piece.size());
    frame.more = rest.empty() ? 0 : 1;
    message::send_frame(peer, frame, piece.size(),
                        [&](MutableBytes out) { std::ranges::copy(piece, out.begin()); });
  }
}

bool ended_by_revocation(const SeriesKey& key) {
  return key.second != kRecoverySeries && port::revoked(key.first);
}

}  // namespace

class Series final : Consensus::Host {
 public:
  explicit Series(SeriesKey key) : key_(std::move(key)) {}
  ~Series() = default;
  Series(const Series&) = delete;
  Series& operator=(const Series&) = delete;

  // False while it only holds early messages from others.
  bool joined() const { return members_ != nullptr; }
  bool over() const { return (closing_ && rounds_.empty()) || ended_by_revocation(key_); }

  void join(const GroupPtr& members, Agreement& request, Ballot ballot) {
    members_ = members;
    request.series_ = this;
    rounds_.push_back({&request, std::move(ballot)});
    advance();
    fail_if_cut_off();
  }

  // A last round, which nobody waits for. Once it is decided nobody needs an earlier decision, and
  // its own has no content, so a member that has forgotten the series can still give it.
  void close() {
    closing_ = true;
    rounds_.push_back({nullptr, Ballot{}});
    advance();
  }

  // The round goes on without its request, because the other members still count on this one.
  void detach(Agreement& request) {
    request.series_ = nullptr;
    for (Round& round : rounds_) {
      if (round.request == &request) round.request = nullptr;
    }
  }

  void receive(const AgreementFrame& frame, const Ballot& ballot) {
    consensus_.receive(frame.from, {frame.kind, frame.round, ballot});
    advance();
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

  bool failed(Member member) const override { return port::failed(members_->world_rank(member)); }

  void send(Member to, const ConsensusMessage& message) override {
    if (failed(to)) return;
    const AgreementFrame frame{.context = key_.first,
                               .series = key_.second,
                               .round = message.round,
                               .from = static_cast<Member>(members_->my_rank()),
                               .kind = message.kind,
                               .closing = closing_ && rounds_.size() == 1};
    send_ballot(members_->world_rank(to), frame, message.ballot);
  }

  void seal(Ballot& decision) override { decision.context = fresh_contexts(members_->size()); }

  void advance() {
    while (!rounds_.empty()) {
      if (!std::exchange(voted_, true)) {
        consensus_.vote(members_->my_rank(), members_->size(), rounds_.front().ballot);
      }
      if (consensus_.voting()) return;
      // The program must find every failure that the decision names in its own list.
      const Ballot& decision = consensus_.decision();
      if (!std::ranges::all_of(decision.failed, [this](Member m) { return failed(m); })) return;
      if (Agreement* request = rounds_.front().request) {
        request->series_ = nullptr;
        request->decision = decision;
        request->on_decision();
        request->complete();
      }
      rounds_.pop_front();
      voted_ = false;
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
std::unordered_map<Rank, std::vector<std::byte>> partial_ballots;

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

void recovery::on_frame(Rank source, Bytes frame) {
  const auto head = message::take_frame<AgreementFrame>(frame);
  if (head.more == 0 && !partial_ballots.contains(source)) {
    dispatch(source, head, Ballot::parse(frame));
    return;
  }
  std::vector<std::byte>& pieces = partial_ballots[source];
  pieces.insert(pieces.end(), frame.begin(), frame.end());
  if (head.more == 0)
    dispatch(source, head, Ballot::parse(partial_ballots.extract(source).mapped()));
}

void recovery::on_news() {
  for (auto& [key, series] : all_series) series.on_news();
  std::erase_if(all_series, [](const auto& entry) { return entry.second.over(); });
}

void recovery::retire(ContextId context) {
  auto series = all_series.lower_bound({context, 0});
  while (series != all_series.end() && series->first.first == context) {
    if (series->second.joined()) series->second.close();
    series = !series->second.joined() || series->second.over() ? all_series.erase(series)
                                                               : std::next(series);
  }
}

}  // namespace tidelock::mpi
