// Every time limit of the protocol and the engine, and what they must satisfy together.
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tidelock::timing {

// What programs are promised.
inline constexpr Time kHarmless = 2s;    // a pause or cut of this length goes unnoticed
inline constexpr Time kBound = 5s;       // from a fault until its locks are free and its calls fail
inline constexpr Time kPairBound = 10s;  // the same, if only one pair of machines cannot talk
inline constexpr Time kLeastExpelAfter = 5s;
inline constexpr Time kEarlyExpelAfter = 4s;  // see Roster::dispensable()
inline constexpr Time kExpelledStay = 10s;    // until an expelled machine ends its ranks

// The engine.
inline constexpr Time kTick = 20ms;
// A longer gap between two readings of the clock means that the engine itself was not running.
inline constexpr Time kLongestStep = 200ms;
// An engine with a thread that has taken no turn for this long stops its heartbeats.
inline constexpr Time kStuckAfter = 600ms;
inline constexpr Time kExcuseEvery = 400ms;       // if a disk is the cause
inline constexpr Time kLongestLifelineWait = 1s;  // before it starts its ranks
inline constexpr Time kHeldLong = 30s;  // a lock that others wait for is then named in an event

// For the machines of a revocation's members to fence, before the gossip is given it instead.
inline constexpr Time kRevocationWait = 250ms;

// Intents.
inline constexpr Time kFirstSpell = 32ms;  // after a recall, in which nobody joins the holders
inline constexpr Time kThreadSpell = 1s;   // the same among one rank's threads
// A rank whose intent was overtaken gives up a wait for a lock after once or twice this long.
inline constexpr Time kOvertakenWait = 2s;
static_assert(kOvertakenWait >= kHarmless && 2 * kOvertakenWait < kBound);

// Workers.
inline constexpr Time kMergeWait = 15us;         // for ranks that were just answered to call again
inline constexpr Time kGateStep = 30us;          // at most, for a rank that has its core
inline constexpr Time kAwayAfter = 40us;         // another worker then stands in
inline constexpr Time kLongestCoreHold = 100us;  // while a rank waits for an answer
inline constexpr Time kLongYield = 1ms;  // a rank that only communicates gives the core back sooner
inline constexpr Time kLongestInput = 2ms;      // of one link, before the rest of it waits its turn
inline constexpr Time kLongestQueueing = 50ms;  // on a link that may take more
inline constexpr Time kLongestSleep = 200ms;
static_assert(kLongestInput < kTick && 2 * kLongestSleep < kStuckAfter);

// Memory.
inline constexpr Time kShortestRound = 500ms;  // of those after which old news is dropped
inline constexpr Time kIdleAfter = 2s;         // a link then gives back its buffers
inline constexpr Time kTrimEvery = 1s;         // a connection's
inline constexpr Time kTrimAfterDeath = 3s;
inline constexpr Time kTrimHeapEvery = 10s;
inline constexpr Time kBlocksKeptFor = 1s;  // of a checkpoint, for the next
inline constexpr Time kBlocksKeptInBackground = 600s;
inline constexpr Time kCopyAgainAfter = 1s;  // when a machine had no memory for a checkpoint's copy
static_assert(kTrimAfterDeath > std::max(kIdleAfter, 2 * kTrimEvery));

// The checkpoint folder.
inline constexpr Time kWriteEvery = 1s;         // unless somebody waits for it
inline constexpr Time kGatherWrites = 60ms;     // for the rest of a machine's segments
inline constexpr Time kGatherForSync = 2ms;     // the same, if somebody waits for one
inline constexpr Time kWriteAgainAfter = 10s;   // after a failure, unless somebody waits for it
inline constexpr Time kWriteWindowEvery = 10s;  // a mirrored one that has been used

// The holders of a mirrored window: see mirror::Pings.
inline constexpr Time kPingEvery = 80ms;
inline constexpr Time kLateAfter = 250ms;          // and twice the worst recent round trip
static_assert(kLongestStep + kTick < kLateAfter);  // a machine's own stall makes no other late

// A queue's results that were read ahead are given out for this long, and its drop outwaits that.
inline constexpr Time kReadAheadFor = 50ms;
inline constexpr Time kDropQueueAfter = 60ms;
static_assert(kDropQueueAfter * 85 >= kReadAheadFor * 100, "even if the reader's clock is slower");

// The roll call.
inline constexpr Time kCallEvery = 200ms;
inline constexpr Time kAskAroundAfter = 1s;
// A refusal of our key cannot be checked, so it counts only if no proper answer comes in this time.
inline constexpr Time kBadKeyPatience = 2s;
inline constexpr Time kRollCallSilence = 10s;  // a machine that answered and then stops has died
static_assert(kBadKeyPatience >= 5 * kCallEvery && kRollCallSilence > kHarmless);

// Leases.
inline constexpr Time kLease = 850ms;
inline constexpr Time kPromise = 1200ms;
inline constexpr Time kProbeEvery = 500ms;
inline constexpr Time kLatestProbe = 1200ms;  // after the last round trip, in a large job
// A stalled stream gets no more promises, so that the last has run out if its machine is given up.
inline constexpr Time kPromiseInStall = 2s;
// A promise outlasts its lease even if the promiser's clock jumps, and the other's is 15% slower.
static_assert((kPromise - kLongestStep) * 85 >= kLease * 100);
static_assert(kProbeEvery < kLease);

// Frames that travel as datagrams.
inline constexpr Time kDatagramOverdue = 2ms;  // the next tick then gives the frame to the stream
inline constexpr Time kDatagramMemory = 60ms;  // a sender relies on them if one came this lately
static_assert(kDatagramMemory > 2 * kTick && kDatagramOverdue + kTick < kProbeEvery);

// Connections.
inline constexpr Time kRedialEvery = 2s;  // to a silent peer, or on a path that seems to work
inline constexpr Time kHandshakeLimit = 8s;
// Between two dials, or two unanswered probes. All the machines of a job may be waiting for one,
// and together they then send it 500 of each in a second.
constexpr Time retry_pace(std::size_t machines) {
  return std::clamp<Time>(static_cast<std::int64_t>(machines) * 2ms, 100ms, 2s);
}

// Relays.
inline constexpr Time kCrowdWindow = 200ms;  // over which a machine judges whether it is crowded
inline constexpr Time kCrowdMemory = 2s;     // for which others believe it
inline constexpr Time kDirectFor = 5s;       // after a relay did not serve
// A link leaves a silent relay within what a harmless pause may cost.
static_assert(kLatestProbe + kProbeEvery + 2 * kTick < kHarmless && kDirectFor > kHarmless);

// Silence.
inline constexpr Time kBeat = 20ms;  // the unit of a heartbeat's ages
// Even in a small job, so that a round trip fits into a short gap between two cuts.
inline constexpr Time kHeartbeatEvery = 40ms;
inline constexpr Time kSilenceLimit = 3600ms;
// Well under the limit, so that a straggling old stamp cannot revive a dead machine for a moment.
inline constexpr Time kRevivingAge = 2400ms;
// A stream's round trip may have begun this long ago, before a cut in one direction.
inline constexpr Time kLongestRoundTrip = 900ms;
// A machine's last stamp precedes its fault by up to this, and nobody is to be expelled early.
inline constexpr Time kStampLag = 600ms;
// Or by this, if it ran well until then: one turn of its heartbeats among its eight neighbours.
inline constexpr Time kUsualStampLag = 8 * kHeartbeatEvery;
inline constexpr Time kLinkLimit = 1100ms;  // a link without a round trip is not relied on
// From then until the machine hails the whole job. No harmless cut should set that off.
inline constexpr Time kSweepAfter = 1300ms;
// A large job opens thousands of links at once, and their first packets can take seconds.
inline constexpr Time kLargeJobGrace = 8s;
inline constexpr Time kVouchEvery = 100ms;    // a stream's round trips are passed to the detector
inline constexpr Time kWorthAComplaint = 1s;  // and so is a stall of this length
inline constexpr Time kStallLimit = 8s;       // for a stream between two machines that others hear
// A crowded machine's answers may be late for this long before that limit begins to run.
inline constexpr Time kLongestCrowding = 20s;
// And a link behind a full path may carry nothing for this long, so that it gets three dials.
inline constexpr Time kLongestStarving = kSilenceLimit + 2 * kHandshakeLimit;
// A path whose bulk was held back has drained, and is about to fill again.
inline constexpr Time kFullPathMemory = 8s;
// For one trial of a new connection, which takes two round trips.
inline constexpr Time kTrialLimit = 2 * kLease;
inline constexpr Time kTrialsTake = 1s;  // from a complaint until their results are known
inline constexpr Time kStallTried = kStallLimit + kTrialsTake;
// When a partition heals, machines come back into view over a second or two. A majority that has
// just formed must not expel those that are merely next.
inline constexpr Time kNewMajorityWait = 3s;
// While a machine is in doubt, those who know what it holds say so this often: see LastCopies.
inline constexpr Time kTellStakesEvery = 100ms;
inline constexpr Time kStakesMemory = 600ms;
inline constexpr Time kBallotPatience = 1s;  // before another is begun, in a small job
inline constexpr Time kPauseLimit = 3s;      // for a rank
static_assert(kHarmless + 2 * kStampLag < kSilenceLimit && kSilenceLimit + kPromise < kBound);
static_assert(kSilenceLimit + 2 * kStampLag < kBound, "behind a full path with a short queue");
static_assert(kSilenceLimit < kEarlyExpelAfter && kEarlyExpelAfter < kLeastExpelAfter &&
              kSilenceLimit < 255 * kBeat);
static_assert(kLongestRoundTrip < kRevivingAge && kRevivingAge + kStampLag < kSilenceLimit);
static_assert(kLongestRoundTrip >= kLease);
static_assert(kPromiseInStall >= kHarmless && kPromiseInStall + kPromise < kSilenceLimit);
static_assert(kSilenceLimit < kStallLimit && kLatestProbe + kProbeEvery + kStallLimit < kPairBound);
static_assert(3 * retry_pace(UINT32_MAX) < kStallLimit, "a slow stream shows that it moves");
static_assert(kStallTried < kPairBound);
// An intent's arbiter then moves off a stuck pair. One that had connected has been given up by
// then.
inline constexpr Time kDetourAfter = kStallLimit + 1s;
// An epoch of this age asks for progress before it unlocks, since its machine may have been
// expelled.
inline constexpr Time kOldEpoch = 3s;
static_assert(kOldEpoch < kEarlyExpelAfter - kStampLag && kStuckAfter + kSilenceLimit < kBound);
// Likewise for this long after it has heard from a majority: see cluster::Assurance.
inline constexpr Time kAssuredFor = kOldEpoch;
static_assert(kHarmless < kPauseLimit && kPauseLimit < kBound);

// After a silence has held up a lock's queue, a waiter keeps its place for this long unheard.
inline constexpr Time kAnswerWait = 600ms;
static_assert(kSilenceLimit + 2 * (kAnswerWait + 2 * kTick) < kBound);
// A queue waits this long for a rank that has been told of a report to come and repair it.
inline constexpr Time kRepairWait = 100ms;

// A machine that wakes, and finds that the others have run on.
inline constexpr Time kLongestHold = 2s;  // of new suspicions
inline constexpr Time kJustWoken = 1s;    // a later jump of the shared clock has another cause

// A dead rank.
inline constexpr Time kFinalRecordsLimit = 1s;  // for its records to arrive before the news does
inline constexpr Time kPendingFailureLimit = 2500ms;  // for those that are late, after the news
static_assert(kPendingFailureLimit > kHarmless &&
              kFinalRecordsLimit + kPendingFailureLimit < kBound);

// New ranks.
inline constexpr Time kSlotWait = 5s;          // for processes that are ending
inline constexpr Time kTellLeftAfter = 300ms;  // by when the end of its world has freed most slots
inline constexpr Time kTeamWait = 10min;       // for slots, while no team runs

// The end of the job.
inline constexpr Time kHandlerGrace = 1s;  // for programs that are just setting their error handler
inline constexpr Time kVerdictWait = 1s;   // before a close counts as a crash
inline constexpr Time kVerdictSpread = 120ms;   // for a word to cross a job that is in contact
inline constexpr Time kFarewellLimit = 2500ms;  // for a link to answer
static_assert(kFarewellLimit > kHarmless + kVerdictSpread && kVerdictWait > 2 * kVerdictSpread);

}  // namespace tidelock::timing
