// What the State calls need of the stores, and copies that are compressed.
#include <deque>
#include <random>

#include "protocol/checkpoint/pacer.hpp"
#include "unit/checkpoint_story.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

Fault fault_of(int seed) { return static_cast<Fault>(seed % 3); }

// Stretches of zeros, smooth numbers, repeats and noise, with some changes of every density.
void change_at_random(Story& story, Contents& bytes) {
  const std::size_t words = bytes.size() / 8;
  for (std::uint64_t left = story.below(6); left > 0; --left) {
    const std::uint64_t kind = story.below(4);
    const std::uint64_t salt = story.below(1000);
    const std::size_t first = story.below(words);
    const std::size_t apart = story.below(3) == 0 ? 1 + story.below(5000) : 1;
    const std::size_t end = std::min(words, first + (std::size_t{1} << story.below(18)));
    for (std::size_t i = first; i < end; i += apart) {
      const std::array<std::uint64_t, 4> values{0, i * i + salt, tidelock::scramble(i % 50 + salt),
                                                tidelock::scramble(i + salt)};
      std::memcpy(&bytes[8 * i], &values[kind], 8);
    }
  }
}

TEST(CheckpointCodes, KeepEveryByteThroughChangesAndLosses) {
  for (int seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 8, 1, {900'003});
    Contents bytes(story.sizes[0]);
    for (int step = 0; step < 12; ++step) {
      change_at_random(story, bytes);
      const Rank saver = story.group(0)[0];
      ModelCall& save = story.call(Task::kSave, {saver}, {bytes}, step);
      save.in_background = story.below(2) == 0;
      ASSERT_EQ(story.finish(save), Outcome::kDone);
      EXPECT_LE(7 * story.memory(), 2 * 8 * story.bytes());
      if (step % 4 == 3) story.crash(saver);
      const ModelCall& restore = story.restore(static_cast<Rank>(story.below(8)));
      ASSERT_EQ(story.finish(restore), Outcome::kDone);
      ASSERT_TRUE(restore.members[0].window->bytes == bytes) << "step " << step;
    }
  }
}

// The way from the first rank to the registrar may be the slower.
TEST(CheckpointState, AnOfferIsInLineOnceItsRanksGoOn) {
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 5, 1, {100, 100});
    ModelCall& offer = story.save(1);
    offer.in_background = offer.is_offered = true;
    const ModelCall::Member& first = offer.members[0];
    while (first.state == ModelCall::Member::State::kDue || first.window->lent)
      ASSERT_TRUE(story.step());
    ASSERT_EQ(story.finish(story.save(2, 2)), Outcome::kDone);
    ASSERT_EQ(story.settled_step(), 2);
  }
}

TEST(CheckpointCodes, LeaveOneWholeSaveWheneverAFaultStrikes) {
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 5, 1, {140'000, 3000});
    story.is_incompressible = false;
    story.saves_in_background = seed % 2 == 0;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    EXPECT_LT(story.memory(), story.bytes());
    ModelCall& save = story.save(2);
    story.run(seed / 3);
    story.strike(fault_of(seed), static_cast<MachineId>(story.below(5)), &save);
    const bool is_saved = story.finish(save) == Outcome::kDone;
    const std::int64_t step = story.settled_step();
    ASSERT_TRUE(step == 2 || (step == 1 && !is_saved));
  }
}

TEST(CheckpointCodes, CopyOnePieceForOneChangedByte) {
  Story story(1, 2, 1, {3 * kExtentBytes});
  story.saves_in_background = true;
  ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
  for (const MachineId machine : {0, 1}) story.limit_memory(machine, story.bytes() + kPieceBytes);
  Contents bytes = story.all_at(1)[0];
  bytes[kExtentBytes] ^= std::byte{1};
  ModelCall& save = story.call(Task::kSave, {0}, {bytes}, 2);
  save.in_background = true;
  story.bytes_between_machines = 0;
  EXPECT_EQ(story.finish(save), Outcome::kDone);
  EXPECT_LT(story.bytes_between_machines, 20'000);
}

TEST(CheckpointRestores, AreTheRepairSoThatLostBytesTravelOnce) {
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 8, 2, {1'000'000, 1'000'000});
    story.has_slow_paths = false;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.stores_work = false;
    story.crash(0);
    story.run();
    const ModelCall& restore = story.restore(2 * (2 + seed % 2 * 4));
    story.run();
    story.stores_work = true;
    story.bytes_between_machines = 0;
    ASSERT_EQ(story.finish(restore), Outcome::kDone);
    EXPECT_TRUE(story.holds(restore, 1));
    EXPECT_LT(story.bytes_between_machines, story.bytes() * 11 / 10);
    EXPECT_EQ(story.settled_step(), 1);
  }
}

TEST(CheckpointRestores, WriteNothingUnlessEveryMemberHasItsExcerpt) {
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 6, 1, {100'000, 100'000});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    const bool fits = seed % 2 == 0;
    std::vector<Contents> before = story.all_at(1);
    before[0][70'000] ^= std::byte{1};
    before[1][fits ? 70'000 : 69'999] ^= std::byte{1};
    ModelCall& restore = story.call(Task::kRestore, {4, 5}, before);
    restore.excerpt.length = 70'000;
    story.run(seed / 3);
    story.strike(fault_of(seed), static_cast<MachineId>(story.below(4)), &restore);
    ASSERT_EQ(story.finish(restore), fits ? Outcome::kDone : Outcome::kWrongSize);
    const std::vector<Contents> after = fits ? story.all_at(1) : before;
    for (const int i : {0, 1}) {
      EXPECT_TRUE(restore.members[i].window->bytes == after[i]);
      EXPECT_EQ(restore.members[i].result.facts.misfit, fits ? 0U : 1U);
    }
  }
}

TEST(CheckpointRestores, TellALostSaveFromNone) {
  Story story(1, 8, 1, {700});
  while (story.registrar(0) % 4 == 0)
    story.name.bytes[0] = static_cast<char>('a' + story.below(26));
  const ModelCall& early = story.restore(1);
  ASSERT_EQ(story.finish(early), Outcome::kMissing);
  EXPECT_EQ(early.members[0].result.facts.is_lost, 0U);
  ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
  for (const MachineId holder : {0, 4}) story.crash(holder);
  const ModelCall& late = story.restore(1);
  ASSERT_EQ(story.finish(late), Outcome::kMissing);
  EXPECT_EQ(late.members[0].result.facts.is_lost, 1U);
}

TEST(CheckpointReads, GiveTheirBytesOfOneSaveWheneverAFaultStrikes) {
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 6, 1, {700, 200'000});
    story.is_incompressible = seed % 2 == 0;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    const auto offset = static_cast<std::int64_t>(story.below(100'000));
    ModelCall& read = story.call(Task::kRead, {5}, {Contents(100'000)});
    read.excerpt = {.segment = 1, .offset = offset, .length = 100'000};
    story.save(2);
    story.run(seed / 3);
    story.strike(fault_of(seed), static_cast<MachineId>(story.below(5)), nullptr);
    ASSERT_EQ(story.finish(read), Outcome::kDone);
    EXPECT_TRUE(std::ranges::equal(read.members[0].window->bytes,
                                   Bytes(story.all_at(read.step)[1]).subspan(offset, 100'000)));

    ASSERT_EQ(story.finish(story.save(3)), Outcome::kDone);
    ModelCall& late = story.call(Task::kRead, {5}, {Contents(1)});
    late.excerpt = {.edition = read.members[0].result.facts.edition, .length = 1};
    ASSERT_EQ(story.finish(late), Outcome::kReplaced);
  }
}

TEST(CheckpointPacer, SavesMoreOftenAfterLossesAndLessOftenIfThatCostsMore) {
  Pacer pacer(-1s, 0s, [](std::size_t) { return true; });
  const auto seconds = [&](Time pause, std::uint64_t machines) {
    const Time interval = pacer.advise(0, {0, pause.count(), machines}, 540s).value();
    return std::chrono::round<std::chrono::seconds>(interval).count();
  };
  pacer.count_machines(16, 0, 0s);
  EXPECT_EQ(seconds(1s, 16), 91);
  EXPECT_EQ(seconds(1s, 4), 182);
  EXPECT_EQ(seconds(100s, 1), 600);
  for (int lost = 1; lost <= 12; ++lost) pacer.count_machines(16, lost, lost * 40s);
  EXPECT_EQ(seconds(1s, 16), 10);
  pacer.save_began(0);
  pacer.note_work(0, 3s);
  pacer.save_ended(0, true);
  EXPECT_EQ(seconds(1s, 16), 20);
}

std::int64_t seconds_advised(Pacer& pacer, Time now) {
  const Time interval = pacer.advise(0, {0, Time(1s).count(), 16}, now).value();
  return std::chrono::round<std::chrono::seconds>(interval).count();
}

// There is a loss in 4,140 s, and a save costs 1 s.
TEST(CheckpointPacer, SavesNearATasksEndOnlyWhatIsWorthIt) {
  Pacer pacer(-1s, 0s, [](std::size_t) { return true; });
  const auto seconds = [&](Time useful) {
    const wire::CheckpointOffer offer{.pause_ns = Time(1s).count(), .useful_ns = useful.count()};
    return std::chrono::round<std::chrono::seconds>(pacer.advise(0, offer, 540s).value()).count();
  };
  EXPECT_EQ(seconds(-1ns), 91);
  EXPECT_EQ(seconds(100s), 91);
  EXPECT_EQ(seconds(20s), 207);
  EXPECT_EQ(seconds(0s), 600);
  pacer.ask_all(false);
  EXPECT_FALSE(pacer.advise(0, {.useful_ns = 0}, 540s));
}

TEST(CheckpointPacer, GuessesAFirstCostFromAllOfTheMachinesRanks) {
  Pacer pacer(-1s, 0s, [](std::size_t) { return true; });
  const wire::CheckpointOffer offer{.bytes = 4'000'000};
  const Time alone = pacer.advise(0, offer, 0s).value();
  std::set<Time> crowded;
  for (Rank rank = 1; rank < 100; ++rank) pacer.advise(rank, offer, 0s);
  for (const char* name : {"a", "b", "c"})
    crowded.insert(pacer.advise(0, offer, 0s, Name::of(name)).value());
  EXPECT_EQ(crowded.size(), 3);
  EXPECT_GT(*crowded.begin(), 4 * alone);
  for (Rank rank = 1; rank < 100; ++rank) pacer.rank_ended(rank);
  EXPECT_EQ(pacer.advise(0, offer, 0s), alone);
}

// There is a loss in 3,600 s, and 8 GB cost 32 s.
TEST(CheckpointPacer, TakesALargeStateToCostMore) {
  Pacer pacer(-1s, 0s, [](std::size_t) { return true; });
  const wire::CheckpointOffer offer{.bytes = 250'000'000};
  for (Rank rank = 0; rank < 32; ++rank) pacer.advise(rank, offer, 0s);
  pacer.save_ended(0, true);
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(pacer.advise(0, offer, 0s).value()), 480s);
}

TEST(CheckpointPacer, CountsLossesOnLiveMachines) {
  Pacer pacer(-1s, 0s, [](std::size_t) { return true; });
  pacer.count_machines(16, 0, 0s);
  for (int team = 0; team < 24; ++team) pacer.note_setback(1.0 / 8, 100s);
  EXPECT_EQ(seconds_advised(pacer, 540s), 20);
  for (Time now = 200s; now < 290s; now += 10s) {
    for (const Time later : {0ms, 10ms, 500ms}) pacer.note_lost_rank(now + later);
  }
  EXPECT_EQ(seconds_advised(pacer, 540s), 10);
}

TEST(CheckpointPacer, TakesNeighboursThatAreLostTogetherForOneWiderLoss) {
  Pacer pacer(-1s, 0s, [](std::size_t) { return true; });
  for (int lost = 1; lost <= 17; ++lost) pacer.count_machines(96, lost, 100s + lost * 200ms);
  // That strikes a third of the groups of 16, and 17 of 96 that lie on one machine.
  EXPECT_EQ(seconds_advised(pacer, 540s), 60);
  EXPECT_EQ(pacer.advise(0, {0, Time(1s).count(), 1}, 540s).value() / 1s, 82);
}

TEST(CheckpointPacer, DoesNotTakeAnOldJobsLossesForThoseOfItsOwnShortLife) {
  Pacer pacer(-1s, 7000s, [](std::size_t) { return true; });
  pacer.count_machines(16, 100, 7001s);
  EXPECT_EQ(seconds_advised(pacer, 7012s), 12);
  for (int more = 1; more <= 11; ++more) pacer.count_machines(16, 100 + more, 7020s + more * 40s);
  EXPECT_EQ(seconds_advised(pacer, 7540s), 10);
}

TEST(CheckpointPacer, GivesGroupsTurnsOnlyWhileMemoryIsShort) {
  Pacer pacer(-1s, 0s, [](std::size_t bytes) { return bytes <= 500; });
  EXPECT_TRUE(pacer.reserve(0, 1, 1, {100}, 0s));
  EXPECT_TRUE(pacer.reserve(1, 2, 2, {100}, 0s));
  EXPECT_FALSE(pacer.reserve(2, 3, 3, {100}, 0s));
  pacer.save_began(0);
  pacer.save_ended(0, true);
  pacer.rank_ended(1);
  for (const Rank rank : {2, 3, 4}) EXPECT_TRUE(pacer.reserve(rank, 3, 3, {100}, 0s));
}

TEST(CheckpointPacer, GivesTheNextTurnToTheGroupThatHasWaitedLongest) {
  Pacer pacer(-1s, 0s, [](std::size_t bytes) { return bytes <= 200; });
  std::map<Rank, Time> places;
  const auto saves = [&](Rank rank, Time now) {
    const Time place = places.try_emplace(rank, now).first->second;
    if (!pacer.reserve(rank, rank + 1, place.count(), {100}, now)) return false;
    pacer.save_began(rank);
    places.erase(rank);
    return true;
  };
  EXPECT_TRUE(saves(0, 0s));
  EXPECT_FALSE(saves(1, 1s) || saves(2, 2s));
  pacer.save_ended(0, true);
  EXPECT_FALSE(saves(0, 3s) || saves(2, 3s));
  EXPECT_TRUE(saves(1, 3s));
  pacer.save_ended(1, true);
  EXPECT_FALSE(saves(0, 7s));
  EXPECT_TRUE(saves(0, 9s));  // the other has stopped asking
}

// Each machine has room for one of three groups, which meet together and come in any order.
TEST(CheckpointPacer, MachinesAgreeOnWhoseTurnItIs) {
  for (int seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    std::deque<Pacer> machines;
    while (machines.size() < 6)
      machines.emplace_back(-1s, 0s, [](std::size_t bytes) { return bytes <= 200; });
    std::vector<Rank> waiting{0, 1, 2};
    for (Time now = 1s; now <= 4s; now += 1s) {
      std::set<Rank> refused;
      for (Pacer& pacer : machines) {
        std::ranges::shuffle(waiting, random);
        for (const Rank rank : waiting) {
          if (!pacer.reserve(rank, rank + 1, 0, {100}, now)) refused.insert(rank);
        }
      }
      for (Pacer& pacer : machines) {
        for (const Rank rank : waiting) {
          if (!refused.contains(rank)) pacer.save_began(rank);
          pacer.release(rank);
        }
      }
      waiting.assign(refused.begin(), refused.end());
    }
    EXPECT_TRUE(waiting.empty()) << "seed " << seed;
  }
}

bool owes_save(Pacer& pacer) { return !pacer.debts().empty(); }

TEST(CheckpointPacer, IsAnsweredOnlyByASaveThatBeganAfterItAsked) {
  Pacer pacer(60s, 0s, [](std::size_t) { return true; });
  pacer.advise(0, {}, 0s);
  pacer.save_began(0);
  pacer.ask_to_save(0);
  for (const bool is_done : {true, false, true}) {
    EXPECT_TRUE(owes_save(pacer) && !pacer.advise(0, {}, 0s));
    pacer.save_ended(0, is_done);
    pacer.save_began(0);
  }
  EXPECT_FALSE(owes_save(pacer));
  EXPECT_EQ(pacer.advise(0, {}, 0s), 60s);
}

TEST(CheckpointPacer, WaitsForEachNameAsLongAsItsOwnPaceSuggests) {
  Pacer pacer(60s, 0s, [](std::size_t) { return true; });
  const Name often = Name::of("often");
  for (const Time now : {0s, 10s}) pacer.advise(0, {}, now, Name::of("seldom"));
  pacer.advise(0, {}, 10s, often);
  pacer.ask_all(false);
  pacer.save_began(0, often);
  pacer.save_ended(0, true, often);
  for (Time now = 11s; now < 40s; now += 1s) {
    EXPECT_EQ(pacer.advise(0, {}, now, often), 60s);
    EXPECT_EQ(owes_save(pacer), now <= 33s);
  }
  EXPECT_FALSE(pacer.advise(0, {}, 40s, Name::of("seldom")));
  EXPECT_EQ(pacer.debts().size(), 1);
  pacer.enlist(0);
  EXPECT_TRUE(pacer.debts().empty());
}

TEST(CheckpointPacer, WaitsForANameThatHasMetOnlyOnce) {
  Pacer pacer(60s, 0s, [](std::size_t) { return true; });
  pacer.advise(0, {}, 0s, Name::of("seldom"));
  for (Time now = 1s; now < 40s; now += 1s) pacer.advise(0, {}, now, Name::of("often"));
  pacer.ask_all(false);
  EXPECT_EQ(pacer.debts().size(), 2);
}

TEST(CheckpointPacer, SuchANameKeepsARankFromLeavingOnlyForAWhile) {
  Pacer pacer(60s, 0s, [](std::size_t) { return true; });
  const Name often = Name::of("often");
  pacer.advise(0, {}, 0s, Name::of("spin-up"));
  for (Time now = 1s; now < 40s; now += 1s) pacer.advise(0, {}, now, often);
  pacer.ask_to_save(0);
  std::vector<Time> saves;
  for (Time now = 40s; now <= 56s; now += 1s) {
    EXPECT_TRUE(owes_save(pacer));
    if (pacer.advise(0, {}, now, often)) continue;
    pacer.save_began(0, often);
    pacer.save_ended(0, true, often, now);
    saves.push_back(now);
  }
  EXPECT_EQ(saves, (std::vector<Time>{40s, 56s}));
  EXPECT_FALSE(owes_save(pacer));
}

TEST(CheckpointPacer, IsAnsweredByASaveForWhichTheRankWasAlreadyWaiting) {
  Pacer pacer(60s, 0s, [](std::size_t) { return true; });
  pacer.advise(0, {}, 0s);
  pacer.save_began(0, {}, true);
  pacer.ask_all(true);
  pacer.save_ended(0, true, {}, 9s, 8s);
  EXPECT_FALSE(owes_save(pacer));
  EXPECT_EQ(pacer.course(0, 9s), wire::Course::kStandStill);
  EXPECT_EQ(pacer.time_to_save(), 8s);
  pacer.call_off_stop();
  EXPECT_EQ(pacer.course(0, 9s), wire::Course::kStay);
}

TEST(CheckpointPacer, AsksNoMoreOfARankThatHasMadeItsLastSave) {
  Pacer pacer(60s, 0s, [](std::size_t) { return true; });
  pacer.advise(0, {}, 0s);
  pacer.ask_to_save(0);
  pacer.save_began(0, {}, true);
  pacer.save_ended(0, true, {}, 1s);
  for (const bool is_last_time : {true, false}) {
    pacer.ask_all(is_last_time);
    EXPECT_FALSE(owes_save(pacer));
  }
}

TEST(CheckpointPacer, KeepsTheDebtOfARankThatDies) {
  Pacer pacer(60s, 0s, [](std::size_t) { return true; });
  pacer.advise(0, {}, 0s, Name::of("dies"));
  pacer.advise(1, {}, 0s, Name::of("finishes"));
  pacer.ask_all(true);
  pacer.rank_ended(0, false);
  pacer.rank_ended(1, true);
  pacer.ask_all(false);
  ASSERT_EQ(pacer.debts().size(), 1);
  EXPECT_TRUE(pacer.debts()[0].has_died && pacer.debts()[0].name == Name::of("dies"));
}

TEST(CheckpointPacer, TheEndOfATaskEndsOnlyItsOwnName) {
  Pacer pacer(60s, 0s, [](std::size_t) { return true; });
  for (const char* name : {"totals", "storms/1"}) pacer.advise(0, {}, 0s, Name::of(name));
  pacer.enlist(0, Name::of("storms/1"));
  pacer.ask_all(false);
  ASSERT_EQ(pacer.debts().size(), 1);
  EXPECT_EQ(pacer.debts()[0].name, Name::of("totals"));
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
