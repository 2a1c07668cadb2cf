// The flags that name an archive.
#pragma once

#include "archive/format/archive.h"
#include "cli/number_flags.h"

namespace tideline {

struct ArchiveFlags {
  // Registers the URL as `url_name`, and --key-file. Returns the former. This object must outlive the
  // parsing.
  CLI::Option* add_options(CLI::App& command, const std::string& url_name) {
    CLI::Option* url_option =
        command.add_option(url_name, url, "The archive: a directory, or s3://BUCKET/PREFIX")
            ->type_name("URL");
    // An empty path, such as an unset shell variable, must not turn off the encryption.
    command.add_option("--key-file", key_file, "File with the archive's encryption key")
        ->type_name("FILE")
        ->check(CLI::ExistingFile.description(""))
        ->needs(url_option);
    return url_option;
  }

  archive::ArchiveLocation resolve_location(const archive::StoreOptions& store_options = {}) const {
    return {url, key_file.empty() ? std::nullopt : std::optional(archive::read_key_file(key_file)),
            store_options};
  }

  std::string url;
  std::string key_file;
};

}  // namespace tideline
