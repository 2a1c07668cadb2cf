# Installs the manual into DOCUMENTATION_DIRECTORY, with every file that it links to at the same relative path.
get_filename_component(source_directory ${CMAKE_CURRENT_LIST_DIR} DIRECTORY)
file(GLOB_RECURSE pages ${source_directory}/docs/*.md)
list(APPEND pages ${source_directory}/README.md ${source_directory}/CHANGELOG.md)

set(paths ${source_directory}/docs ${pages})
foreach(page IN LISTS pages)
  file(READ ${page} text)
  get_filename_component(page_directory ${page} DIRECTORY)
  # An unpaired bracket would join the elements of a CMake list.
  string(REPLACE "](" "<link>" text "${text}")
  string(REGEX MATCHALL "<link>[-A-Za-z0-9_./]+[)#]" links "${text}")
  foreach(link IN LISTS links)
    string(REGEX REPLACE "<link>(.*).$" "\\1" target "${link}")
    get_filename_component(path ${target} ABSOLUTE BASE_DIR ${page_directory})
    # A link to one file of an example stands for the whole example.
    string(REGEX REPLACE "(/examples/[^/]+)/[^/]+$" "\\1" path ${path})
    list(APPEND paths ${path})
  endforeach()
endforeach()

list(REMOVE_DUPLICATES paths)
foreach(path IN LISTS paths)
  get_filename_component(parent ${path} DIRECTORY)
  file(RELATIVE_PATH relative_parent ${source_directory} ${parent})
  file(INSTALL ${path} DESTINATION ${DOCUMENTATION_DIRECTORY}/${relative_parent} MESSAGE_NEVER
       PATTERN __pycache__ EXCLUDE)
endforeach()
