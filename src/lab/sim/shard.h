// A part of the fleet that one thread at a time runs: all that its machines share.
#pragma once

#include <filesystem>
#include <map>
#include <utility>

#include "lab/records/writer.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/agenda.h"
#include "lab/sim/fabric.h"
#include "lab/world/camera.h"

namespace leash::sim {

struct alignas(64) Shard {
  Shard(const lab::Scenario& run, std::filesystem::path folder, records::Writer writer,
        Mailboxes& mailboxes, std::size_t index)
      : scenario(run),
        dir(std::move(folder)),
        records(std::move(writer)),
        fabric(mailboxes, index, agenda) {}

  lab::Picture& picture(std::size_t bytes) {
    return pictures.try_emplace(bytes, bytes).first->second;
  }

  const lab::Scenario& scenario;
  const std::filesystem::path dir;
  records::Writer records;
  Agenda agenda;
  Fabric fabric;
  std::map<std::size_t, lab::Picture> pictures;  // By size.
};

}  // namespace leash::sim
