// What machines tell each other by datagram. One datagram holds any choice of these sections.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <compare>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/directory.hpp"
#include "protocol/attempt.hpp"
#include "protocol/cluster/fellows.hpp"
#include "protocol/mirror/placement.hpp"
#include "protocol/stop_state.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol::cluster {

// One bit for each machine of the job.
using MachineSet = boost::dynamic_bitset<std::uint64_t>;

template <class Visit>
void for_each_machine(const MachineSet& set, Visit visit) {
  for (auto m = set.find_first(); m != MachineSet::npos; m = set.find_next(m)) {
    visit(static_cast<MachineId>(m));
  }
}

void resize_all(std::size_t machines, auto&... tables) { (tables.resize(machines), ...); }

// An instant on the clock that the job's machines share, in steps of kBeat. Zero is never.
using Beat = std::int32_t;
using timing::kBeat;

struct Heartbeat {
  static constexpr std::uint8_t kTooOld = 255;

  std::int64_t clock_ns = 0;  // the shared clock
  Beat echo = 0;              // the latest clock that the sender has had straight from the receiver
  bool wants_reply = false;
  std::uint32_t view = 0;
  std::uint32_t news_received = 0;  // how much of the receiver's log the sender has
  std::uint64_t news_digest = 0;
  std::vector<std::uint8_t> ages;  // for each machine, the beats since it was last known to work
  std::uint32_t news_logged = 0;   // the length of the sender's own log
  MachineSet full;                 // those whose paths were, as of their ages: see PathLoad
  // The last Gossip::turnover() after which all the sender's lists had reached their holders.
  std::uint32_t lists_rested = 0;
  std::optional<Fellows> fellows;  // unless it has none
};

// The end of a world other than the first: each of its ranks has ended, or its machine is final.
struct WorldEnd {
  WorldId world{};
  std::int32_t status = 0;
  std::string reason;
  bool is_loss = false;  // its only fault, which the survivors of other worlds may have made good
  std::optional<AttemptResult> attempt;  // in an ensemble, where it takes the reason's place
  bool has_used_mpi = false;
};

// A machine that is yet to be added.
struct Admission {
  std::uint64_t token = 0;  // chosen by the member that asks for it
  MachineEntry entry;
  bool is_draining = false;  // as its host was when it last left the job
};

// A SeatChange that is yet to be made.
struct SeatWish {
  std::uint32_t follows = 0;  // it counts only after exactly so many others
  MachineId machine = 0;
};

// What one view changes in the Directory, or what a machine wishes that one would.
struct WorldChanges {
  // Whether a datagram can hold it.
  static bool fits(const WorldStart& start);

  std::vector<WorldStart> starts;
  std::vector<WorldEnd> ends;
  std::vector<Admission> admissions;  // they get the next ids, in this order
  std::vector<MachineId> joins;       // machines that were added earlier, and now get their votes
  std::vector<MachineId> retirements;
  std::vector<mirror::Placement> placements;
  std::vector<SeatWish> seats;  // at most one

  bool empty() const { return ends.empty() && !are_urgent(); }
  // Only one machine wishes for these, so it does not leave the ballot to others.
  bool are_urgent() const {
    return extend_job() || !joins.empty() || !retirements.empty() || !placements.empty() ||
           !seats.empty();
  }
  bool extend_job() const { return !starts.empty() || !admissions.empty(); }
  bool has_start(std::uint64_t token) const;
  // Adds those that are not here yet, until they fill a packet. The rest wait for the next view.
  void merge(const WorldChanges& other);
};

// One attempt to decide the next view, with the votes that the sender knows of.
struct ViewProposal {
  std::uint32_t view = 0;    // the one that this would end
  std::uint64_t number = 0;  // a round above the proposer's id
  bool accepting = false;    // in the second phase
  std::uint64_t prior = 0;   // the highest ballot that a voter had accepted
  MachineSet crashed;        // members that had crashed before the ballot began
  MachineSet voters;
  // Whom to remove. In a first phase without a prior ballot, whom all the voters would expel.
  MachineSet value;
  // Decided together with the value. In such a first phase, what any of the voters wishes for.
  WorldChanges changes;
};

struct View {
  std::uint32_t number = 0;
  MachineSet removed;  // by this view and all before it
  MachineSet crashed;  // as far as the sender knows
  // An amendment is a view with changes. A machine may skip other views, but no amendment.
  std::uint32_t amendments = 0;  // so far, this one included
  WorldChanges changes;
};

// A part of a welcome: changes that some views have made, or an amendment that is still passed on.
struct Recap {
  std::uint32_t worlds = 0;  // that there were before a start
  Rank ranks = 0;            // likewise
  WorldChanges changes;
  std::uint32_t view = 0;      // of the amendment
  std::uint32_t machines = 0;  // that there were before it, or at a change of seats
  std::vector<std::byte> amendment;
  bool views_lost = false;  // at this point among the placements
};

struct NewsItem {
  enum class Kind : std::uint8_t {
    kCrashed,     // subject: the machine
    kRankFailed,  // a RankEnd. detail: its two flags above its wait status; version: `owed`
    kRevoked,     // subject: the family of worlds that uses it; detail: the context
    kStall,       // subject: the complainant; detail: the other machine above a version;
                  // version: 1 if the two have never connected
    kRank,        // a wire::RankNews. subject: the rank; detail: the topic
    kCleared,     // as the kStall that it answers; version: twice a grade, + 1 unless the subject's
    kResigned,    // subject: a machine that has been without a majority for --expel-after
    kWorld,       // subject: a world other than the first
    kSlow,        // subject: the machine; detail: a Slowness, which may be none
    kDraining,    // subject: the machine; version: odd while it is
    kEstablished,  // subject: a machine, and so all before it; version: and so many returns
    kEvicted,      // subject: a rank that its machine is to kill; detail: the machine that asks
    kLeft,         // subject: a rank that has ended without failing, while its world has not
    kClosed,       // subject: a machine that is about to be ended, and takes no more ranks
    kUnannounced,  // subject: a rank whose End came long ago, and whose kRankFailed has not
    kMemberOrder,  // subject: a member of the ensemble; version: the order, as in ensemble::Holds
    kCheckpoints,  // the job has saved or restored
  };
  Kind kind{};
  std::uint32_t subject = 0;
  std::uint64_t detail = 0;
  std::uint32_t version = 0;
  std::vector<std::byte> report;  // an encoded WorldReport, or wire::Revocation

  bool operator<(const NewsItem& other) const {
    return std::tie(kind, subject, detail, version, report) <
           std::tie(other.kind, other.subject, other.detail, other.version, other.report);
  }
};

struct NewsBatch {
  std::uint32_t first = 0;  // position in the sender's log
  std::vector<NewsItem> items;
  std::uint32_t end = 0;       // the position after them. The log has gaps where news was forgotten
  std::uint32_t machines = 0;  // that the sender knows of
  std::uint32_t placed_in = 0;  // the view of its last placement, which its crashes must follow
};

// A machine that became final before its ranks were known to have finalized, or without an error
// handler to have ended.
struct LostMachine {
  MachineId machine = 0;
  bool expelled = false;  // or else it crashed

  friend auto operator<=>(const LostMachine&, const LostMachine&) = default;
};

// What their machines knew to be lost when survivors left the job: see outlived.hpp.
struct OutlivedLosses {
  static constexpr std::size_t kMostDigits = 32;

  // Each machine's number of failed ranks in the first world's family, or 0 if it was final. A
  // packet has no room for a word for each machine, so there is a set for each binary digit, lowest
  // first. The last is not empty.
  std::vector<MachineSet> digits;
  MachineSet final;
  MachineSet absent;   // final or silent
  MachineSet lacking;  // with a further loss, as some machine found at its end

  void resize(std::size_t machines) {
    for (MachineSet& digit : digits) digit.resize(machines);
    resize_all(machines, final, absent, lacking);
  }
  friend bool operator==(const OutlivedLosses&, const OutlivedLosses&) = default;
};

// The progress of one world. Two of these merge to the same result in either order.
struct WorldProgress {
  bool initialized = false;
  bool tolerant = false;
  bool noticed = false;
  bool any_survivor = false;
  MachineId exit_machine = 0;  // the lowest on which a rank exited with a non-zero code
  std::int32_t exit_code = 0;
  bool any_lost = false;  // a rank ended without finalizing; the most telling one follows
  Rank lost_rank = 0;
  std::int32_t lost_status = 0;
  MachineSet finalized;
  MachineSet ended;
  std::optional<LostMachine> lost_machine;  // the lowest without which some machine has ended
  bool window_handler = false;
  bool communicates = false;
  bool worlds_abandoned = false;  // by a machine that has ended without a majority to end them
  MachineSet leftovers;           // whose ranks left processes running; only as long as it must be
  std::optional<OutlivedLosses> outlived;  // by the survivors that have noticed a failure
  // Those that would have ended, but for their output. Only as long as it must be.
  MachineSet ends_held;
  bool has_mpi_program = false;
  std::string unfinished_queue;  // the name of one
  bool has_savers = false;       // the first world's speaks for the whole job
  bool may_be_cut_short = false;

  friend bool operator==(const WorldProgress&, const WorldProgress&) = default;
};

struct VerdictNotice {
  static constexpr std::size_t kLongestReason = 1000;

  std::int64_t clock_ns = 0;  // when it was settled, or else when it arose
  MachineId origin = 0;
  bool aborted = false;
  bool wants_reply = false;
  std::int32_t status = 0;
  std::string reason;
  bool settled = false;   // some machine may leave with it
  bool resigned = false;  // its origin had, so an abort ends only the machines that have too
  MachineSet leftovers;
  bool is_whole = false;  // as in a Verdict
};

// All that one of a later world's machines knows of it.
struct WorldReport {
  WorldProgress progress;
  std::optional<VerdictNotice> abort;
  AttemptProgress attempt;
};

// All that a machine says to one that it has cut off. It also asks whether it has been expelled.
struct Parting {
  MachineSet resigned;  // the sender among them
};

// A resigned machine's answer to a heartbeat, for a sender that slept through the reason.
struct CutOff {
  MachineSet machines;
};

// Asks a stranger whether it is there, or says so.
struct Hail {
  bool is_answer = false;
};

// What would go with the machines that the sender doubts: see LastCopies.
struct Stakes {
  bool any() const { return needed.any() || holders.any(); }

  MachineSet needed;   // these have something that no machine in contact has
  MachineSet holders;  // these have nothing but what `twins` have too
  MachineSet twins;
};

// See Rounds.
struct Round {
  std::uint32_t number = 0;
  MachineSet joined;
  std::uint32_t view = 0;         // the sender's
  std::uint32_t news_logged = 0;  // the length of its log
};

// See Stop. Two of these merge to the same result in either order.
struct StopProgress {
  StopCause cause = StopCause::kNone;
  MachineSet signalled;
  // Those that have finished each stage.
  MachineSet saved;
  MachineSet sealed;
  MachineSet written;

  friend bool operator==(const StopProgress&, const StopProgress&) = default;
};

struct Datagram {
  std::optional<Heartbeat> heartbeat;
  std::optional<ViewProposal> ballot;
  std::optional<View> view;
  std::optional<NewsBatch> news;
  std::optional<WorldProgress> progress;  // of the first world
  std::optional<VerdictNotice> notice;
  std::optional<Parting> parting;
  std::optional<CutOff> cut_off;
  std::optional<Hail> hail;
  std::optional<Round> round;
  std::optional<Stakes> stakes;
  std::optional<StopProgress> stop;
};

// What an MTU of 1,500 leaves after the headers of IP, UDP and DatagramSocket, and the lease clock.
inline constexpr std::size_t kLargestPayload = 1500 - 20 - 8 - 32 - 8;

std::vector<std::byte> encode(const Datagram& datagram);
std::vector<std::byte> encode(const WorldReport& report);
std::vector<std::byte> encode(const Recap& recap);
// Nothing if the bytes are those of a datagram.
std::optional<Recap> decode_recap(Bytes bytes);
// These return nothing unless the bytes are well formed, and name only what the directory has. The
// changes of a view or a ballot are checked only when they are made.
// Sets and ages get the directory's size. Of a sender that knows more machines, no word of a crash
// or of the job's progress is kept: see Views::is_quorum and LaterWorlds::may_ask.
std::optional<Datagram> decode(Bytes bytes, const Directory& directory);
std::optional<WorldReport> decode_report(Bytes bytes, const Directory& directory);

// A bundle is one payload that holds several encoded datagrams, which thus keep their order.
// Returns false if the bundle has no room, which an empty one always has.
bool add_to_bundle(std::vector<std::byte>& bundle, Bytes datagram);
// Empty unless the payload is a bundle.
std::vector<Bytes> split_bundle(Bytes payload);

}  // namespace tidelock::protocol::cluster
