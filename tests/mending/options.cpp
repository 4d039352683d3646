// Parses and checks the ensemble's command line.
#include "options.hpp"

#include <CLI/CLI.hpp>
#include <limits>

#include "faults.hpp"
#include "world.hpp"

namespace ensemble {
namespace {

constexpr int kTimedMembers = 65536;

[[maybe_unused]] void set_interval(const std::string& text, Options& o) {
  const bool is_valid = text.ends_with('s') ? CLI::detail::lexical_cast(
                                                  text.substr(0, text.size() - 1), o.save_seconds)
                                            : CLI::detail::lexical_cast(text, o.save_steps);
  if (!is_valid || !(o.save_seconds >= 0) || o.save_steps < 0) {
    throw CLI::ValidationError("--checkpoint-every",
                               "'" + text + "' is neither a count of steps nor a time like 20s");
  }
}

void describe(CLI::App& app, Options& o) {
  // The ranks that were launched have checked the command line for the later ones.
  const int launched = birth() == Birth::kLaunched ? world_size() : std::numeric_limits<int>::max();
  o.describe(app, 1000000, kMaxGroup);
  app.add_flag("--one-queue", o.one_queue, "All groups draw from a single hot queue");
#ifdef TIDELOCK
  app.add_option_function<std::string>(
      "--checkpoint-every", [&o](const std::string& text) { set_interval(text, o); },
      "Steps between a member's checkpoints, or seconds, as in 20s");
  app.add_option("--spares", o.spares, "Ranks that wait to replace those that die")
      ->check(CLI::Range(0, launched - 1));
#endif
  app.add_option("--fault", o.faults, "ACTION:RANK:PLACE:WHEN[:SECONDS], such as kill:0:drawn:2")
      ->check([=](const std::string& script) {
        return faults::complaint(script, launched, faults::kActions, faults::kPlaces);
      });
}

}  // namespace

Options parse_options(int argc, char** argv) {
  Options options;
  CLI::App app("A storm-surge ensemble that survives the loss of ranks and machines");
  describe(app, options);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    if (world_rank() == 0) app.exit(error);
    MPI_Finalize();
    std::exit(error.get_exit_code() == 0 ? 0 : 2);
  }
  if (options.seconds > 0 && app.count("--members") == 0) options.members = kTimedMembers;
  return options;
}

}  // namespace ensemble
