<?xml version="1.0" encoding="UTF-8"?>
<!-- Makes Maven take all plugins and libraries from Debian's packages, instead of Maven Central. -->
<settings xmlns="http://maven.apache.org/SETTINGS/1.0.0">
  <!-- Debian's POMs differ from the published ones, so they are cached separately. -->
  <localRepository>${user.home}/.m2/debian-repository</localRepository>
  <mirrors>
    <mirror>
      <id>debian</id>
      <mirrorOf>*</mirrorOf>
      <url>file:///usr/share/maven-repo</url>
    </mirror>
  </mirrors>
  <profiles>
    <profile>
      <id>debian</id>
      <activation>
        <activeByDefault>true</activeByDefault>
      </activation>
      <properties>
        <surefire.version>2.22.3</surefire.version>
      </properties>
      <!-- Debian installs no checksum files. -->
      <repositories>
        <repository>
          <id>central</id>
          <url>file:///usr/share/maven-repo</url>
          <releases>
            <checksumPolicy>ignore</checksumPolicy>
          </releases>
        </repository>
      </repositories>
      <pluginRepositories>
        <pluginRepository>
          <id>central</id>
          <url>file:///usr/share/maven-repo</url>
          <releases>
            <checksumPolicy>ignore</checksumPolicy>
          </releases>
        </pluginRepository>
      </pluginRepositories>
    </profile>
  </profiles>
</settings>
