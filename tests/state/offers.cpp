// Which offers are saved, and what the others cost.
#include <algorithm>

#include "state/engine_limit.hpp"
#include "state/model.hpp"
using namespace test;

namespace {

bool at_any_rank(bool holds) {
  CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &holds, 1, MPI_CXX_BOOL, MPI_LOR, MPI_COMM_WORLD));
  return holds;
}

}  // namespace

// The arrays change at once after each offer, and the ranks drift apart between meetings.
CASE(offers_become_whole_saves) {
  Model model(20'000);
  MPI_Count last = -1;
  MPI_Count step = 0;
  for (int saves = 0; saves < number("saves", 2);) {
    for (int i = 0; i < 50; ++i) {
      model.set(++step);
      CHECK_MPI(MPIX_State_offer(MPI_COMM_WORLD, "run", step));
    }
    if (!at_any_rank(saved_step("run") != last)) continue;
    last = restore("run");
    model.check(last);
    ++saves;
  }
}

// With --checkpoint-every 0. The test waits for the event, and the ranks make no call meanwhile.
CASE(an_offered_save_needs_no_further_call) {
  Model model(500'000);
  model.set(5);
  CHECK_MPI(MPIX_State_offer(MPI_COMM_WORLD, "run", 5));
  model.set(6);
  while (access(option("cue", "").c_str(), F_OK) != 0) sleep_for(0.01);
  CHECK_EQ(restore("run"), 5);
  model.check(5);
}

CASE(the_last_offer_is_followed_by_the_end) {
  Model model(static_cast<std::size_t>(number("words", 500'000)));
  for (int step = 1; step <= 3; ++step) {
    model.set(step);
    CHECK_MPI(MPIX_State_offer(MPI_COMM_WORLD, "run", step));
  }
}

CASE(a_later_job_goes_on) {
  Model model(static_cast<std::size_t>(number("words", 500'000)));
  CHECK_EQ(restore("run"), 3);
  model.check(3);
}

CASE(a_damaged_save_changes_nothing) {
  Model model(20);
  model.set(7);
  MPI_Count step = 0;
  CHECK_CLASS(MPIX_State_restore(MPI_COMM_WORLD, "run", &step), MPI_ERR_IO);
  model.check(7);
}

// With --checkpoint-every 0, and a disk that is full until the cue.
CASE(offers_go_on_while_the_disk_is_full) {
  Model model(20);
  MPI_Count step = restore("run");
  do {
    model.set(++step);
    CHECK_MPI(MPIX_State_offer(MPI_COMM_WORLD, "run", step));
    sleep_for(0.01);
  } while (!at_any_rank(access(option("cue", "").c_str(), F_OK) == 0));
  if (me == 0) printf("ended at step %lld\n", static_cast<long long>(step));
}

CASE(a_later_job_of_another_size_reads_it) {
  MPI_Count step = 0;
  CHECK_CLASS(MPIX_State_restore(MPI_COMM_WORLD, "run", &step), MPI_ERR_SIZE);
  for (int rank = me; rank < number("had", 0); rank += ranks) {
    std::vector<std::uint64_t> words(500'005 + rank);
    MPI_Count bytes = std::ssize(words) * 8;
    CHECK_MPI(MPIX_State_read("run", rank, "field 1", 0, words.data(), &bytes, &step));
    CHECK(step == 3 && bytes == std::ssize(words) * 8);
    for (std::size_t i = 0; i < words.size(); ++i) CHECK(words[i] == value_at(rank, 3, 1, i));
  }
}

// These two run on one machine, with --checkpoint-every 0, and have 48 MiB for each rank.
CASE(an_offer_that_finds_no_memory_leaves_the_last_save) {
  Model model(2 << 20);
  model.set(1);
  CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "run", 1));
  if (me == 0) limit_engine(16);
  model.set(2);
  CHECK_MPI(MPIX_State_offer(MPI_COMM_WORLD, "run", 2));
  CHECK_EQ(restore("run"), 1);
  if (me == 0) limit_engine(1000);
  model.set(3);
  CHECK_MPI(MPIX_State_offer(MPI_COMM_WORLD, "run", 3));
  CHECK_EQ(restore("run"), 3);
  model.check(3);
}

CASE(groups_take_turns_where_memory_is_short) {
  Model model(2 << 20);
  const std::string name = "rank " + std::to_string(me);
  model.set(0);
  CHECK_MPI(MPIX_State_save(MPI_COMM_SELF, name.c_str(), 0));
  barrier();
  if (me == 0) limit_engine(140);
  model.set(1);
  barrier();
  while (saved_step(name.c_str()) != 1) CHECK_MPI(MPIX_State_offer(MPI_COMM_SELF, name.c_str(), 1));
  CHECK_EQ(restore(name.c_str(), MPI_COMM_SELF), 1);
  model.check(1);
}

// The test crashes the machines of both copies at once.
CASE(a_save_that_was_lost_is_not_taken_for_none) {
  Model model(100);
  model.set(1);
  if (me == 0) CHECK_MPI(MPIX_State_save(MPI_COMM_SELF, "run", 1));
  announce_ready();
  for (const int holder : {0, ranks / 2}) {
    if (me == holder) pause();
  }
  for (const int holder : {0, ranks / 2})
    CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, holder, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
                MPIX_ERR_PROC_FAILED);
  CHECK_EQ(restore("run", MPI_COMM_SELF), MPIX_STEP_LOST);
  CHECK_EQ(restore("other", MPI_COMM_SELF), MPIX_STEP_NONE);
  model.check(1);
}

// The median of batches, which a busy host cannot move.
CASE(most_offers_and_protects_take_under_a_microsecond) {
  constexpr int kBatch = 1000;
  Model model(10, 300);
  std::vector<double> offers;
  std::vector<double> protects;
  for (MPI_Count step = 0; offers.size() < 2000;) {
    const double began = now();
    for (int i = 0; i < kBatch; ++i) MPIX_State_offer(MPI_COMM_WORLD, "storms/1234", ++step);
    const double between = now();
    for (int i = 0; i < kBatch; ++i) MPIX_State_protect("field 77", &step, 1, MPI_COUNT);
    offers.push_back((between - began) / kBatch);
    protects.push_back((now() - between) / kBatch);
  }
  for (std::vector<double>* times : {&offers, &protects}) {
    std::ranges::sort(*times);
    printf("%.0f ns\n", (*times)[times->size() / 2] * 1e9);
    CHECK((*times)[times->size() / 2] < 1e-6);
  }
}

int main(int argc, char** argv) { return run_program(argc, argv); }
