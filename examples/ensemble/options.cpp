// Parses and checks the ensemble's command line.
#include "options.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <sstream>

#include "faults.hpp"
#include "model/coast.hpp"
#include "mpi.hpp"

namespace ensemble {
namespace {

constexpr int kMostMembers = 150000;  // whose results fit into a queue
constexpr int kTimedMembers = 4096;
constexpr int kLargestGroup = 256;

bool has_teams() {
  int length = 0;
  int is_set = 0;
  MPI_Info_get_valuelen(MPI_INFO_ENV, "mpix_team_size", &length, &is_set);
  return is_set != 0;
}

std::string queue_name(const Run& run) {
  std::uint64_t digest = 0;
  for (const char letter : run.model_options()) digest = mix(digest + letter);
  return fmt::format("members-{:08x}", digest >> 32);
}

}  // namespace

void leave(const Options& options, int status, const std::string& text) {
  if (options.job_rank == 0) fmt::print(status == 0 ? stdout : stderr, "{}", text);
  std::fflush(stdout);
  MPI_Finalize();
  std::exit(options.job_rank == 0 ? status : 0);
}

Options parse_options(int argc, char** argv) {
  Options options;
  int team = 0;
  int teams = 0;
  MPIX_Team_info(&team, &teams, &options.attempt);
  const int size = size_of(MPI_COMM_WORLD);
  options.job_ranks = teams * size;
  options.job_rank = team * size + rank_in(MPI_COMM_WORLD);
  if (has_teams()) options.group = size;

  CLI::App app("A storm-surge ensemble. With teams, it survives the loss of ranks and machines");
  options.describe(app, kMostMembers, kLargestGroup);
  app.add_option("--fault", options.faults, "ACTION:RANK:PLACE:WHEN[:SECONDS], as in kill:0:step:9")
      ->check([&](const std::string& script) {
        return faults::complaint(script, options.job_ranks, faults::kActions, faults::kPlaces);
      });
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::ostringstream text;
    const int status = app.exit(error, text, text) == 0 ? 0 : 2;
    leave(options, status, text.str());
  }
  if (options.group > kLargestGroup)
    leave(options, 2, fmt::format("A team may have up to {} ranks.\n", kLargestGroup));
  if (options.seconds > 0 && app.count("--members") == 0) options.members = kTimedMembers;
  options.queue = queue_name(options);
  return options;
}

}  // namespace ensemble
